# A machine that calls itself by the built-in catalog's name, and takes far longer than that catalog says.
name: stalled
types:
  - name: accel
    usd_per_hour: 0.5
    curve: [[10, 50000], [4096, 50000]]

# An empty `demand_qps` or `pool` spent the whole budget

- **Found by** a reading of the code, and confirmed by the test.
- **Cause:** a key with no value was the same as a missing one, and the default is `max`.
- **Fix:** the reader keeps the difference, and the file is refused where an empty key would lead to `max`.
- **Test:** `TestAnEmptyKeyDoesNotSpendTheWholeBudget`.

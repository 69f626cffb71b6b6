# The last runs

These are all the runs behind the newest figures in [Performance](../docs/performance.md). The host is an AMD EPYC virtual machine with 32 cores and no other work, and a fresh one for each section. The builds took turns. Release 0.6.0 is `ad381864`.

*Cores* are the dispatchers', then the bench's own callers' and workers', and then all that were busy. *Withheld* is the cores that the hypervisor took. A run is valid unless it says otherwise.

## `peak`, `market` and the prediction log

Each is `larkspur bench … --duration 20s`.

| scenario | build | in time, % | worst 10 s | $ a billion | all-in | cores | withheld | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | `e69e6c0c` | 99.9764 | 99.956 | 499.75 | 500.34 | 4.12, 2.4, 7.8, 14.7 | 0.01 | |
| | | 99.9892 | 99.979 | 499.68 | 500.27 | 4.35, 2.5, 8.2, 15.4 | 0.01 | |
| | | 99.9895 | 99.980 | 499.68 | 500.27 | 3.92, 2.3, 7.5, 14.0 | 0.01 | |
| | 0.6.0 | 99.9902 | 99.988 | 500.29 | 500.88 | 3.82, 2.3, 7.8, 14.6 | 0.01 | |
| | | 99.9608 | 99.947 | 499.83 | 500.42 | 3.75, 2.3, 7.6, 14.1 | 0.01 | |
| | | 99.9961 | 99.996 | 499.65 | 500.24 | 3.63, 2.3, 7.5, 13.7 | 0.01 | |
| `market --scale 0.1` | `e69e6c0c` | 99.9985 | 99.997 | 459.23 | 472.82 | 3.85, 3.6, 2.6, 10.4 | 0.01 | |
| | | 99.9907 | 99.984 | 459.41 | 472.87 | 4.04, 3.9, 2.7, 11.0 | 0.01 | |
| | | 99.9997 | 99.999 | 459.71 | 471.88 | 3.85, 3.6, 2.6, 10.4 | 0.01 | |
| | 0.6.0 | 100 | 100 | 460.44 | 484.54 | 6.01, 6.7, 3.7, 15.8 | 0.02 | |
| | | 99.9993 | 100 | 460.76 | 484.63 | 6.23, 6.9, 3.9, 16.4 | 0.02 | |
| | | 100 | 100 | 460.44 | 484.77 | 6.09, 6.7, 3.7, 16.0 | 0.01 | |
| `market --scale 0.2` | `e69e6c0c` | 99.5236 | 99.372 | 459.93 | 470.74 | 9.51, 9.4, 5.4, 24.8 | 0.03 | |
| | | 97.8337 | 97.346 | 467.87 | 478.90 | 9.69, 9.5, 5.5, 25.3 | 0.02 | `2.group`, `2.products`, `2.queries`, `2.shorten-first` |
| | | 96.9902 | 97.324 | 486.52 | 498.78 | 9.86, 9.6, 5.5, 25.8 | 0.15 | `2.group`, `2.products`, `2.queries`, `2.shedding` |
| | 0.6.0 | 44.3632 | 42.911 | 1,181.89 | 1,221.98 | 10.53, 9.9, 8.2, 29.4 | 0.02 | `1.answered`, `1.local-outcome`, and seven clauses of promise 2 |
| | | 31.0087 | 29.973 | 1,481.66 | 1,535.83 | 10.70, 10.0, 7.7, 29.2 | 0.04 | the same; invalid, since the callers fell behind |
| | | 36.9698 | 33.898 | 1,238.85 | 1,285.85 | 10.67, 10.1, 7.9, 29.4 | 0.03 | the same nine |
| `peak --rated 1` | `e69e6c0c` | 99.9964 | 99.993 | 499.62 | 500.21 | 4.04, 2.5, 7.6, 14.5 | 0.01 | |
| | | 99.9952 | 99.990 | 499.62 | 500.21 | 4.00, 2.4, 7.6, 14.3 | 0.01 | |
| | | 99.9958 | 99.985 | 500.22 | 500.81 | 4.38, 2.6, 8.1, 15.5 | 0.01 | |
| the same, logging 1% | `e69e6c0c` | 99.9871 | 99.980 | 499.66 | 500.25 | 4.31, 2.4, 7.6, 14.6 | 0.01 | |
| | | 99.9970 | 99.994 | 499.61 | 500.20 | 4.32, 2.4, 7.6, 14.7 | 0.01 | |
| | | 99.9816 | 99.944 | 500.30 | 500.89 | 4.50, 2.5, 7.8, 15.2 | 0.01 | |

## gRPC, many models, overload and HAProxy

"The six" are `1.answered`, `1.local-outcome`, `1.unavailable`, `2.goodput`, `2.shedding` and `2.under-rated`. "The three" are `2.group`, `2.products` and `2.queries`.
Much of `overload` is meant to be refused, so its share in time is low even in a good run. The bracket after it is the goodput in the flood's last 8 s, over the rating.

| scenario | build | in time, % | worst 10 s | $ a billion | all-in | cores | withheld | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak --scale 0.5 --protocol grpc --duration 20s` | `1305b818` | 95.7201 | 93.996 | 537.15 | 538.87 | 6.76, 12.3, 5.7, 24.7 | 0.99 | `1.answered`, `1.local-outcome`, the three |
| | | 99.8856 | 99.843 | 505.22 | 506.88 | 5.52, 11.1, 4.5, 21.5 | 0.04 | |
| | | 99.9259 | 99.893 | 504.70 | 506.35 | 5.26, 10.6, 4.4, 20.5 | 0.02 | |
| | 0.6.0 | 99.7177 | 99.521 | 515.94 | 519.26 | 6.00, 11.2, 4.2, 21.8 | 0.02 | `2.group` |
| | | 98.3173 | 97.546 | 538.66 | 542.02 | 6.53, 12.0, 4.7, 23.5 | 0.19 | the three |
| | | 99.8824 | 99.794 | 513.83 | 517.14 | 5.73, 10.8, 4.1, 20.9 | 0.02 | |
| `many-models --scale 0.2 --duration 30s` | `1305b818` | 99.9317 | 99.829 | 183.58 | 186.62 | 3.16, 2.0, 1.8, 7.3 | 0.03 | |
| | | 99.9949 | 99.987 | 183.46 | 186.50 | 2.43, 1.7, 1.4, 5.8 | 0 | |
| | | 97.2117 | 91.658 | 188.71 | 191.87 | 2.64, 1.8, 1.5, 6.2 | 0.36 | `1.answered`, `1.local-outcome`, `1.unavailable`, `2.model`, the three; invalid, since the callers fell behind |
| | 0.6.0 | 96.1869 | 88.619 | 197.72 | 209.14 | 1.83, 1.5, 1.4, 5.0 | 0 | `1.local-outcome`, `2.model`, the three |
| | | 99.1967 | 98.511 | 184.94 | 196.02 | 1.83, 1.6, 1.5, 5.2 | 0 | `2.model`, the three |
| | | 99.9727 | 99.956 | 183.50 | 194.62 | 1.70, 1.5, 1.4, 4.7 | 0 | |
| `overload` | `1305b818` | 64.5454 (0.616) | 99.511 | 566.48 | 567.15 | 7.15, 4.5, 7.0, 18.2 | 3.10 | the six |
| | | 74.5374 (1.031) | 99.915 | 490.54 | 491.12 | 6.37, 4.1, 7.2, 17.9 | 0.10 | `2.shedding` |
| | | 23.7511 (0.055) | 47.680 | 1,539.46 | 1,541.28 | 5.59, 4.4, 3.1, 12.6 | 12.44 | the six and the three; invalid, since the callers fell behind |
| | 0.6.0 | 70.1642 (0.799) | 99.962 | 521.12 | 521.73 | 5.45, 4.6, 8.9, 19.8 | 0.62 | the six |
| | | 70.0137 (0.738) | 99.925 | 522.24 | 522.85 | 5.04, 4.2, 8.5, 18.5 | 0.05 | the six |
| | | 74.6319 (1.029) | 99.996 | 489.92 | 490.50 | 5.00, 4.1, 9.0, 18.7 | 0.05 | `2.shedding` |

These are each build's own `tools/haproxy-compare --features 0,128 --protocol grpc --peers haproxy`, with under 0.01 cores withheld. Each cell has larkspur's figure, and then HAProxy's.

| build | 0 features: µs a query | queries a second | 128: µs a query | queries a second | ms added when idle |
| --- | --- | --- | --- | --- | --- |
| `1305b818` | 12.1; 20.0 | 39,019; 43,533 | 82.0; 124.5 | 9,824; 6,746 | 1.09 |
| | 14.7; 19.1 | 33,501; 45,630 | 80.4; 131.4 | 9,767; 6,495 | 1.10 |
| | 12.7; 18.1 | 38,692; 49,634 | 76.3; 122.2 | 10,211; 7,030 | 0.81 |
| 0.6.0 | 13.9; 22.4 | 46,567; 40,199 | 74.8; 143.3 | 9,523; 5,954 | 0.91 |
| | 12.8; 19.7 | 46,827; 43,927 | 88.1; 138.2 | 8,854; 6,272 | 0.99 |
| | 12.5; 19.4 | 47,549; 44,991 | 75.0; 119.7 | 9,499; 7,183 | 0.92 |

With no features and 480 queries open, today's build carried about a fifth fewer queries than 0.6.0, with its core half idle. Why is unknown.

## The first version, and `overload` again

`overload` was repeated once, for today's build alone, since two of its runs above had over a core withheld. For `peak`, the withheld cores are from `/proc/stat`, since the first version doesn't report them.

| scenario | build | in time, % | worst 10 s | $ a billion | all-in | cores | withheld | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak --scale 0.1 --duration 20s` | `1305b818` | 100 | 100 | 503.68 | 506.04 | 1.23, 0.4, 1.1, 2.9 | 0.02 | |
| | | 100 | 100 | 503.68 | 506.04 | 1.26, 0.4, 1.1, 3.0 | 0.01 | |
| | | 99.9998 | 100 | 503.68 | 506.04 | 1.20, 0.4, 1.1, 2.9 | 0 | |
| | `0465d65` | 99.9235 | 100 | 602.26 | | 3.72, 0.7, 2.7 | 0.01 | |
| | | 99.9928 | 100 | 601.84 | | 3.58, 0.7, 2.6 | 0.01 | |
| | | 99.9947 | 100 | 601.83 | | 3.54, 0.7, 2.7 | 0.01 | |
| `overload` | `1305b818` | 70.1150 (0.699) | 99.910 | 521.48 | 522.10 | 6.38, 4.2, 6.9, 18.0 | 0.28 | the six |
| | | 71.1981 (0.842) | 99.882 | 513.55 | 514.16 | 6.33, 4.2, 7.0, 17.8 | 0.53 | the six |
| | | 70.8656 (0.678) | 99.770 | 515.96 | 516.57 | 6.79, 4.4, 7.1, 18.3 | 0.91 | the six |

## The simulator

These are single runs at `1305b818`. The first three are `sim peak --scale 0.1 --policy P --find-capacity --seed 101 --free-cpu --protocol native`.

| P | capacity, a second | in time, % | $ a billion | all-in | broken |
| --- | --- | --- | --- | --- | --- |
| `pack` | 31,589 | 99.649 | 479.93 | 482.18 | |
| `kairos-guarded` | 31,815 | 99.054 | 572.79 | 575.41 | `2.shedding` |
| `kairos` | 27,643 | 99.079 | 655.37 | 658.17 | |

| `sim peak --duration 10s` | in time, % | dispatchers' cores | registrars' | misses | broken |
| --- | --- | --- | --- | --- | --- |
| `--protocol grpc` | 99.9948 | 11.7 | 1.22 | | |
| `--protocol grpc --scale 3.33`, the same in two runs | 39.6439 | 44.1 | 2.9 | 5.6 million `unavailable`, and 426,000 late | the three |
| `--scale 3.33` | 71.6182 | 11.9 | 2.9 | 2.83 million for the ID, and 1,400 others | the three |

At a million a second the three registrars' cores are full, and nearly every miss of the Go client's is for its ID. No fix was tried.

Four runs were stopped after 9 minutes, side by side on the 32 cores, and gave no result. `sim market --duration 120s` had played 74 s. `sim market --scale 0.1` had played 165 to 167 s with each of seeds 701 to 703.

## After the fixes

`bench peak --duration 20s` on a 32-core virtual machine, three runs in turn with `21d73ed4`. The last column is how long its cores waited for the hypervisor's, in each run of 33 s or more.

| build | kept every promise | in time, % | $ a billion | waited, core-seconds |
| --- | --- | --- | --- | --- |
| `9098d4f6` | 3 | 99.985, 99.980, 99.999 | 500.5, 499.7, 499.6 | under 1 |
| `21d73ed4` beside it | 3 | 99.897, 99.990, 99.931 | 501.2, 499.7, 500.0 | 0.5 to 3 |
| `422d91f7` | 0 | about 28, 33, 48 | not read | 306 to 457 |
| `21d73ed4` beside it | 0 | about 4, 28, 50 | not read | 338 to 929 |
| `422d91f7`, on another machine | 0 | 71.7, 75.6, 78.9 | 795, 749, 719 | 48 to 114 |
| `21d73ed4` beside it | 0 | 58.2, 71.3, 69.0 | 972, 740, 821 | 67 to 118 |

Only the first machine was quiet. The host's CPU for a run was the same for both builds there, at about 570 s. The later commit adds fixes to the registrars' handling of renewals and failing disks, to restores, and to pipelines.

## At `70cc1067`

Three runs in turn with `21d73ed4`, on a 32-core AMD EPYC virtual machine. *Workers* are the bench's own cores, which [a pack on one loop](floods.md#the-bench) lowers in `overload` and `market`. "1 and 2" are the promises that broke.

| `bench` | build | in time, % | $ a billion | dispatchers' µs | workers; all busy cores | withheld | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak --duration 20s` | `70cc1067` | 99.973, 99.995, 99.995 | 499.8, 499.7, 499.7 | 15.4, 13.8, 13.7 | 7.7; 14.5 | 0.12, 0.01, 0.01 | |
| | `21d73ed4` | 99.977, 99.913, 99.964 | 500.4, 500.7, 500.6 | 15.3, 15.1, 15.3 | 8.2; 16.0 | 0.03, 0.04, 0.03 | |
| `overload`; the flood's goodput over the rating | `70cc1067` | 104, 104, 104 | 489.6, 489.8, 489.7 | 10.9, 10.7, 10.5 | 3.1; 11.0 | 0.01 in each | |
| | `21d73ed4` | 60, 69, 66 | 530.6, 520.9, 531.5 | 14.6, 13.7, 14.7 | 8.9; 20.6 | 0.14, 0.02, 0.03 | 1 and 2 in each |
| `market --scale 0.2 --duration 20s` | `70cc1067` | 99.589, 99.962, 99.954 | 459.6, 458.1, 457.9 | 151, 147, 152 | 4.2; 21.9 | 0.22, 0.03, 0.05 | |
| | `21d73ed4` | 66.8, 91.8, 90.6 | 712.2, 552.8, 522.6 | 200, 199, 196 | 5.6; 28.7 | 0.53, 0.07, 0.02 | 1 and 2 in each |
| `peak --scale 0.5 --protocol grpc --duration 20s` | `70cc1067` | 95.6, 99.973, 99.859 | 548.0, 503.9, 505.4 | 41.1, 34.1, 37.2 | 4.7; 21.8 | 0.60, 0.01, 0.02 | 1 and 2 in the first |
| | `21d73ed4` | 69.4, 99.914, 99.814 | 750.3, 502.7, 503.6 | 52.3, 42.9, 45.8 | 4.8; 23.4 | 0.97, 0.01, 0.02 | 1 and 2 in the first |

Most of `market`'s and gRPC's gain in CPU is older than [the last changes](stock-cpu.md), which saved less than runs differ.

# A full copy at the peak didn't end, and made IDs late

At 300,000 IDs a second, on crowded cores, two registrars had to copy all of each other's IDs. That hadn't ended after 10 minutes, and in the worst minutes 9 IDs in 10 were late.

| cause | fix | what shows it |
| --- | --- | --- |
| A source that was silent for 1.5 s voided the whole copy | It goes on from its place, if the source is still the same run | `TestACopyEndsThoughItsSourceStallsAgainAndAgain` never ended before. `TestACopyBeginsAgainIfItsSourceRestarts` guards the condition |
| The copy kept the loop full, and votes lagged. The registrar took that for a flood, and had new IDs refused, which freed no time | While votes lag, a copy rests for up to twice as long as its last piece took | `TestACopyGivesWayToVotes`: 37% of new IDs were lost before, and now under 1% |
| Each copied key was looked for in the unsorted end of its part, which a copy keeps at up to 280 entries | Only the sorted entries are searched. A repeat is merged away later | That scan was 39% of the samples while adopting keys |

The first two were found in the code and in virtual time. The original run's logs are gone, so their shares in it are unknown.

## What stands in the way

`BenchmarkFullCopy` ran once for each build, side by side on 8 cores each of a quiet host, beside a third cluster. Both were stopped after 6 minutes.

| | before | after |
| --- | --- | --- |
| it had the recent keys, so its votes counted | within 2 minutes | within 1 |
| its share of the older keys, at 6 minutes | 25% | 35% |
| the whole copy, by extrapolation | 24 minutes | 16 |

Each registrar places keys by a secret of its own, so a piece lands at random in 4 GB, and both sources send all 520 million. That takes over 500 ns a key, where reading a folder takes 75. Prefetches alone are 27% of the samples.
With one secret for the cluster, a part would be copied as a sorted run. Without, keys could be gathered by part and merged in bulk, as the loader does.

A wrong guess: I expected 150 ns a key once the scan was gone, and so 4 minutes.

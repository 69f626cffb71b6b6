# A real accelerator

## The problem

Every figure for a fast machine comes from an invented curve. The aim was to run real rankers on a GPU, add their curves as a catalog, and compare the rating with the limit.

## What happened

No GPU could be had. An H200 was asked for at 04:11, 04:23, 04:35 and 04:47 UTC on 10 January 2027, and none was free. Nor was one at 06:45, 07:02, 07:22, 07:27, 07:47 or 08:20. Of seven more tries from 10:41 to 11:41, the first got a machine that was taken back before it had returned anything, and the others got none. So there is no measured catalog, and the example's CUDA lines have never run.
[The manual](../docs/accelerators.md) has the commands for whoever gets one.

## The example's design

| choice | other options | why |
| --- | --- | --- |
| PyTorch, eagerly | CUDA graphs at padded sizes | The CPU then runs nearly every line that a GPU would. Graphs should cut a call's fixed time, but are much code that nothing could test |
| Python's own HTTP server | A Go front with shared memory | larkspur sends few, large batches. The stand-in passed 7.7 million IDs a second in time through it. With features it may be the limit |
| An environment of its own, of 1.9 GB | The ONNX example's | That has no PyTorch, and a NumPy copy of the models would test other code |
| The history as request bytes with `request_index` | A `per_query` tensor | Only then do queries with different histories share a call |

## Measured without one

All runs shared four cores with other work, on a host whose load was 50 to 90 for 32 cores. The aim was a rating of 0.8 to 1.02 of the limit. **No model met that both idle and loaded.**

| model | first rating | held | what else |
| --- | --- | --- | --- |
| DCN | 1,120 | 1,483 | The rating rose to 1,368 under load. One step of 659 a second had only 98.75% |
| sequence | 234 | 371, the last step | `query_time` was 0.87 and 0.97 ms. An earlier run with two slots was rated 329 and held 345, but its rating fell to about 200 under load |
| stand-in | 34,946 | 31,579 | In overload the rating rose to 45,183, and stayed there at a light load. This run came before the last changes to the slot search and to the cluster's learning |
| trees | 19 | 29, and 98% at 61 | The rating fell to 4 under load |

`bench` checked 1.9 million answers in these runs, and none was wrong.

The tree model's row has two causes. The host's stalls really did cost it over 1% from 61 a second on. But the planner is also far too careful with one machine: it rates that catalog at 19 a second, where `sim` has 99.6% in time at 200.
With a noise of 0.05 and no spread, it still gives 158, of a limit of 388. [A second look](small-pools-of-real-models.md#a-second-look-one-to-four-servers) found the causes, and the runs were [repeated on a quieter host](real-models-beside-their-peers.md).

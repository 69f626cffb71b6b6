# A record check of shadows, new inputs and the prediction log

A model that wrote none of these features ran the check, and then fixed the first and the last of its finds. **It found a panic, four ways for a shadow to answer callers, and one to wrong scores.** All are fixed, but for a restore that nobody informs.
No run had a wrong score, a second response, a wrong row in the log, a lost change or an overspend.

## Method

[The rig](record-check-of-shadows-and-the-log.patch) takes a binary and a seed, and runs for 3 to 5 minutes. It starts three controllers, three registrars with folders, three dispatchers that log every query, a proxy, and a cloud whose machines run small model servers.

- Two tenants send about 95 attempts a second by the Go client, REST, gRPC and streams, to two models and a pipeline with a fallback and top K. IDs are plain, dated or timed, and a quarter of the attempts are repeats.
- A product's ID holds its attempt's number, and every other input follows from it. So each server checks each row that it gets, also of a copy, and each logged row names its attempt. Each version's scores have their own thousand.
- Shadows reverse the order, and take further inputs. A canary takes one more, and is held to an agreement. An operator applies files, rolls back, and cuts the budget twice.
- Nodes are killed, stopped, paused and cut off. Controllers and registrars return with empty or old folders, and all registrars are killed at once.
- The checker shares no code with the product, and reads the log with pyarrow. It then plants 12 faults in the record. It found all 12 in each run, but for one in which the planting itself crashed.

| code | runs | attempts | predictions | logged rows | faults | answers that rest on a shadow |
| --- | --- | --- | --- | --- | --- | --- |
| with the panic fixed | 4 | 67,849 | 43,068 | 47,763 | 164 | 101 |
| with every fix, but an older Go client | 3 | 50,491 | 31,918 | 35,681 | 124 | 6 |
| `e7fa125c` | 2 | 37,528 | 26,022 | 26,950 | 85 | 0 |

In the last two runs all 539 files could be read. 67 predictions had no row, each from the seconds before its dispatcher was killed. There were 273 versions, 26 acknowledged changes and 101 rentals.

## What it found

| find | by |
| --- | --- |
| [A pipeline's stage with only its shadow serving made every gateway panic](bugs/a-shadow-alone-brought-gateways-down.md) | the record |
| A shadow stood in for a version without machines: while another canary was held, after its own rollback, and after a file had left it out. See [shadow.md](shadow.md) | reading, and then the record |
| A version that joined while a stage's call was open scored the inputs that were chosen for another. With an optional input its scores were wrong | reading |
| [A restore gave a shadow the shoppers](bugs/a-restore-gave-a-shadow-the-shoppers.md) | reading |

Reading showed no way for a caller to pose as a copy, since only a dispatcher's connection can say that it brings them. 198,000 fuzzed tables of left-out inputs gave no panic. A rollback to a shadow ends it. The registrars' blocks can only make a key one tick younger.

## A false alarm

The middle row's six answers all went to the Go client. The rig's callers had been built before the fix, so their library didn't know that an ended shadow stays apart, and asked for it as a stand-in. That library was never released. The same seeds, with the callers rebuilt, are the last row.

It does show that **a dispatcher takes a sender's preferred version on trust,** even one that is apart. A sender whose routes are behind can so reach a version that had shoppers, or could stand in, by those routes. No test plays that.

## Not covered

The host was starved, so deadlines were 1.5 and 3 s, and time wasn't judged. Dispatchers send few copies on such a host: the last two runs had 137 and 535 calls to versions that never had a shopper.
In three runs the good canary took over 70 s to get its 100 comparisons, or never got them. One of those is in the last row, and the rig fails such a run as stuck. The bad canary was always ended by a file, so only virtual time shows a rollback for low agreement.

Restores were played apart from the record. Nothing ran under the race detector, or with Triton, shared machines, zones, a full disk, or a folder of the last release.

# The code's style, beside five others

The layers of 0.4.0 were clean, but the code inside them was dense. An independent check showed that by counting four things in larkspur and in five well-known Go codebases.
The aim since then has been to come within their range. **Three columns now are. The share of comments is not.**

All rows count non-test Go. The last two columns are for each 1,000 lines.

| | largest package | comment lines | `if` that first changes a variable | four-condition lines |
| --- | --- | --- | --- | --- |
| etcd-io/raft | 6,147 | 28% | 0.2 | 0.5 |
| karpenter | 5,312 | 16% | 0.1 | 0.6 |
| controller-runtime | 5,116 | 22% | 0 | 0.5 |
| grpc-go | 10,639 | 26% | 0.2 | 0.2 |
| tailscale | 22,237 | 21% | 0.1 | 0.6 |
| larkspur, by that check | 11,122 | 12% | 8.7 | 6.5 |

We then counted with a script of our own:

| | lines | largest package | comment lines | `if` that first changes a variable | four-condition lines |
| --- | --- | --- | --- | --- | --- |
| larkspur 0.4.0 (`970dbd39`) | 103,949 | 11,122 | 10% | 4.9 | 4.4 (461 lines) |
| larkspur, before the conditions were named | 144,039 | 9,852 | 10% | 0.0 | 3.1 (448) |
| larkspur, after | 144,861 | 9,948 | 10% | 0.0 | 0.2 (23) |
| **larkspur, with the controller split and the core commented** (`66b2b5e6`) | 147,472 | 9,283 | **11%** | 0.0 | 0.2 (25) |
| etcd-io/raft 3.7.0 | 10,337 | 6,153 | 30% | 0.0 | 0.3 (3) |
| grpc-go 1.86.0 | 110,077 | 10,532 | 21% | 0.1 | 0.1 (15) |

## How the script counts

It reads every `.go` file but `_test.go` and `.pb.go` as text, so `lab`, `tools` and the audit are included. Blank lines and comments count as lines.

| column | what counts |
| --- | --- |
| largest package | the lines of one folder. Ours was `internal/control/controller` until [it was split](controller-packages.md), and is `internal/serve/dispatch` in our last row |
| comment lines | lines that begin with `//`. A comment after code doesn't count |
| `if` that first changes a variable | a line such as `if l.skipped = l.busy; l.busy {`. A declaration with `:=` doesn't count, nor does any line that has `err` in it |
| four-condition lines | a line with three or more of `&&` and `\|\|` |

The two tables weren't counted alike, and we don't have the first one's rules. The script finds about a third fewer long conditions in 0.4.0, and little over half as many of those `if`s.
Counting only `internal` closes part of the gap, with 12%, 6.2 and 5.3. Raised by the whole gap, today's figures for both would still be in range. We ran the script on raft and grpc-go, which larkspur depends on, so that two rows compare directly.

## Naming the conditions

| option | verdict |
| --- | --- |
| Wrap the line | It satisfies the script and tells a reader nothing. Not used |
| Name the leading terms in a variable | The usual choice, since it keeps the order and every short circuit |
| Return or continue early | For a nil guard, and where one term settles the matter |
| Name later terms in a variable | They are then always evaluated, and sooner. So it is only for cheap terms that have no effect and need no guard |
| A small predicate | For a `case`, and for later terms that are costly or guarded |

The 23 lines that remain are mostly lists of constants, the byte loops of parsers, and cases of a `switch`. A condition that was already spread over several short lines isn't counted, and wasn't looked for.

One of the edits was wrong. It left two old lines beside their replacements, which compiled, and had the leader replace machines that it should have kept. `TestABadSpellThatMovesToOtherMachinesReplacesNone` caught it.
Comparing each file's operands before and after then found no other such slip. One new variable hid another of the same name, harmlessly, and was renamed.

The simulator's JSON results were the same in every byte before and after, for `faults`, `tenants`, `lost-zone`, `overload`, `real-cloud` and `reclaim` at scale 0.01. That is weak evidence, since those runs had the wrong edit in them. They also came before the last seven edits.
By the compiler's report, nothing new in `serve` or `base` escapes to the heap. Three small functions there are no longer inlined: `isModelWord`, `TakesAsSent` and `joining`. The CPU for each query wasn't measured again.

## Comments

Comments are 11% of the lines, and the five have 16% to 28%. Reaching 16% would take about 9,000 more lines. None was added for the figure's sake, since a comment that repeats its code is only more to read.

What was added is what a newcomer lacked. `consensus`, `controller`, `ledger`, `registrar`, `dispatch`, `match`, `gateway`, `route`, `plan`, `place`, `wire`, `netloop` and `lab/check` each have a `doc.go`.
It gives the invariant, and the life of a query or a change, or the package's words. Fields and rules there got their meaning or their reason where the name doesn't carry it. Not every field has a comment, and other packages got next to nothing.

Our comment lines are longer than those of code that wraps at 80, so a count of lines understates them. That explains part of the gap, and not all of it. Characters are counted without indentation:

| | comments, of the lines | characters in a comment line | comments, of the characters |
| --- | --- | --- | --- |
| larkspur (`66b2b5e6`) | 10.9% | 85 | 29% |
| its `internal` alone | 12.2% | 86 | 32% |
| grpc-go 1.86.0 | 20.6% | 56 | 36% |
| etcd-io/raft 3.7.0 | 29.6% | 52 | 50% |

Wrapping ours at 80 would bring the share of lines near the range and tell a reader nothing new, so it wasn't done.

## One word, one meaning

| word | what it means | what its other uses became |
| --- | --- | --- |
| doubt | an action may or may not have happened | the codec's `WhyWhole`, the provider's `DenialTimer`, `overrun`, `backlogUntil` and `tightShare` |
| claim | a hold on a node's name | the dispatcher's `bid` and `takeToken` |
| witness | what records a benchmark's stalls | a restore's `informant` |

"Version" still has two meanings, the configuration's and a model's, because users see both.

# A delayed change must not undo a later one

## The problem

The leader dies as a raise to $6 is sent. A cut to $1 is sent and acknowledged. The raise is tried again, and the budget ends
at $6. The controllers saved changes in the order that they arrived, and nothing said when each was sent.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| An ID on each change, so that a retry is saved once | The raise was never saved the first time |
| The sender's clock | Two operators' clocks differ, and one that is ahead would lock the others out |
| Save only if the base is still the latest version | The leader saves versions by itself, up to four a second |
| **Save only if no operator has set the same setting since the base** | Chosen |

A catalog holds every price, so those conflict with each other. A refused command is not tried again on a new base: it can't
know that it is the later one. The played operator of `sim` and `bench` does know, so it gives up the older command.

## Finding the base

My first idea was that a command reads the latest version, and sends that. But the read can be delayed as well as the change,
by a frozen controller or an election, and then returns a version that includes the later cut. So the leader also says how long
ago it applied each operator's change, and the command leaves out those that are younger than itself. That compares two
durations, and no clocks. It errs towards refusing: after a restart, a controller's ages start from its replay.
`TestADelayedCommandDoesNotUndoALaterOne` holds up each of the two requests in turn.

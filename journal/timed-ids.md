# IDs that carry their time

## The problem

A copy of a plain ID that outlasts the registrars' memory is [byte for byte a new request](bounds-of-one-response.md). So it gets a second response after
30 minutes, or after a majority has lost it. A loss of power at every node showed that: 17 of 186 IDs from its last 0.6 s were answered again.

## The choice

An ID of the form `larkspur-at:` and a UUIDv7 or ULID carries its birth. [The design](smaller-registrars-design.md#timed-ids) rejects the simple way, a table
for each second with no copy or log. A timed key obeys every rule of a plain one, is dropped after 65 s under load, and a *floor* refuses whatever was born no later than a key that is gone.
`internal/serve/registrar/floor.go` has it.

| the design | built | why |
| --- | --- | --- |
| Each key has its birth, in 22 bytes | The table has the latest birth of each tick, and a key has one bit | 18% less memory and disk. The floor is then the latest birth that was granted over 65 s ago, which the design already allowed for with a hostile caller |
| The birth goes beside the digest in seven types | It is the last 4 bytes of `wire.Digest`, which the key's hash leaves out | Two places had to change, and none can forget it on the way |
| Holds and renewals carry it | They don't | A renewal that finds no key adds a plain one, which is safe and rare |
| A copy's floor is that of its last piece | The greatest of all its pieces | A source may adopt keys into shards that it has already sent, and then lower its floor |
| Others' word always raises the floor | Not once copies beyond doubt have lowered it | A peer repeats its word with each call, which undid the lowering |
| The floor at a start is the wall clock then | It is an age, which each vote and the reserver turn into a birth | [One wrong clock](bugs/one-wrong-clock-and-the-floor.md) gave a second response, or an outage of a year |

## Measured

One run of `tools/registrar-soak --timed`, at 300,000 IDs a second for 101 s on a quiet host: a registrar took 0.84 GB at most, and voted 7.9 s after a kill. None of 300,000 resends won twice.
The folder then had 85 s of IDs. After 30 minutes it has 10 GB to read through, which wasn't timed. The exact table alone takes 0.63 GB, so 0.4 GB needs smaller entries or a shorter window.

## What is left

The aim was no second response but after an untrue `forget`. One more case can't be shut by any design. A majority loses the ID, everyone who had heard from it since is
gone or out of reach, and the clocks of that majority and of a dispatcher are set back to the ID's birth. Every node then sees just what it saw the first time.
One witness is enough to prevent it: `TestOneWitnessKeepsATimedIDFromWinningAgain`. `TestKnownIssueATimedIDOutlastsALossOfEveryTraceWithTheClocksSetBack` has none.
A plain ID is answered again there with no wrong clock, and [a timed one is never the weaker](bugs/timed-id-weaker-than-plain.md).
The controllers could be one, by saving ahead the latest birth that may be granted. IDs would then stop soon after the last leader, and after a loss until that birth. That trades a common fault for a very rare one.

The price of "for ever" is that a birth far in the future is never forgotten either. It takes a caller, a dispatcher and a registrar whose clocks are all ahead, and
then spreads with that registrar's copies. The registrar logs such a floor, but `status` doesn't show it.

`bench` and `sim` send timed IDs with `--timed-ids`, and `tools/registrar-soak` with `--timed`.

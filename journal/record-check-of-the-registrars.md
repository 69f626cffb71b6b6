# A check of the rebuilt registrars against what callers saw

A model that wrote none of the code wrote this file and ran the check. **It found one second response and one lasting outage, both from [one wrong clock](bugs/one-wrong-clock-and-the-floor.md).** Both are fixed.

## On real processes

Two dispatchers, a proxy and three registrars served REST, unary gRPC and two Go clients, for a model and a pipeline. Half of the IDs were timed. IDs were resent by any way, at ages of up to 5 minutes, and one caller in 25 hung up early.
Every score and echoed ID was checked. The build kept 1,024 old keys exact in place of 6 million, so that keys became fingerprints from 65 s on.

Registrars were killed, paused and cut off, and came back with sound, old or empty folders. Meanwhile gateways were paused, killed, cut off or flooded. The judge found both of two planted records.

| run | attempts | majorities lost, and then `forget` | repeats stopped by a fingerprint | second responses that the manual doesn't allow |
| --- | --- | --- | --- | --- |
| losses, before the fix | 94,909 | 11 | 185 | 0 |
| losses, after it | 44,307 | 4 | 222 | 0 |
| from `ad381864`'s folders, before the fix | 61,049 | 0 | 3,182 | 0 |
| the same, after it | 66,307 | 0 | 3,262 | 0 |

No answer was wrong, no ID that was sent once was called a duplicate, and no process crashed. In the later two runs, 5,546 refusals were of rationed queries.
2,325 plain IDs were answered again after a loss, all over 3 s later, as the manual allows. No timed one was. The upgrade stopped every node, since the two releases refuse each other.

## In virtual time

| test | seeds | found |
| --- | --- | --- |
| `TestARecordOfIDsHasNoSecondWinWithoutALoss` | 50 | nothing. It fails if the old set isn't asked, or if a gap is cut short |
| `TestARecordOfTimedIDsHasNoSecondWinWhateverIsLost` | 50 | the outage, and nothing after the fix. It fails without the guess at the floor |
| `test/anyorder -full-schedules`, with rehearsals stubbed out | 80 or more | no panic. The first 30 or so gave no ration |

The second response was found by reading the code once the outage had shown that the clock is read only once.

## Wrong guesses

- The first test at first let a second registrar go down while one was without its memory. Plain IDs then won again in 2 of 50 seeds, though the key was in the folder of the one that was cut off or restarting. That is a majority
  down or without its memory, which the promise excludes, so the test now leaves it out. The manual's "no folder that can be read" must be taken to include a folder that is out of reach, or is still being read.
- `test/anyorder` at first judged a loss by when the first answer came, and failed on two seeds. An ID that is won just before a loss is answered after it. It now goes by when that attempt was sent.

## Still open

- **Two dispatchers that were lost just after `members forget`,** twice, in `TestTheIDsOfAProxyThatRunsOrHasLeftComeFree`. Neither 15 such words on real processes nor any schedule repeated it, and reading the reserver showed no cause.
- **The way back loses IDs.** `ad381864` reads only `lks1` blocks. This is from its code, and was not played.
- **The matcher can ask to be woken in the past,** by 1.2 ms in one schedule. The dispatcher then spins. With turns that take no time, that never ended.

## Not covered

Clocks stepped only in virtual time, and only registrars'. Streams were played only there too. Nothing was run at a high rate, under the race detector, or with an untrue word.
The reuse of a unary call's records was read, and showed no way to another's answer. On two cores a dispatcher gives no small write to another core, so that was only read.

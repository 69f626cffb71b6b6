# When a majority comes back with old disks

## The problem

No rule among the controllers can notice that most of them have old disks: the log is whole, only short. The first release
went on from it. The next version took a number that dispatchers had already used for something else, a budget cut could be
undone, and the only sign was an alert that cleared once the numbers had caught up.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Dispatchers refuse older versions, as they did | The numbers catch up, and the controllers rent by the old budget meanwhile |
| Take the configuration back from a dispatcher | A view has neither the budget nor the pool |
| Jump above the dispatcher's version, and go on | That is the silent loss of a budget cut, under a higher number |
| Every new leader first hears every dispatcher | A dead dispatcher would then delay every failover by seconds, just when a lost zone must be rated again |
| **Hear them only after a majority has restarted, and halt on a version that is missing** | Chosen |

## How it works

A dispatcher's join names the version and hash that it uses. If the leader's history lacks them, it saves that fact in the
log, and from then on no controller saves a version, sends a view or calls the cloud. The halt is saved because the evidence
isn't: a dispatcher forgets when it restarts. `larkspur restore` ends it, so there is no new command.

Versions can be lost only while a majority is recovering at once, and members can see that. They pass it on in their answers
and votes, so that a leader which never restarted knows too. Such a leader calls the roll before it does anything: for 0.5 s,
and up to 4 s for a dispatcher on the roster. An ordinary failover is as quick as before.

A dispatcher that stays silent may be dead, or cut off with a later version. Waiting for it would leave the budget unguarded
after every large outage. So the leader goes on, but leaves out a million numbers. If that dispatcher returns with one of
them, the controllers halt then.

My first roll call turned each dispatcher away after noting it. They then joined one by one, and the first pool was declared
ready before one had reported. It now holds their connections, and admits them together.

## What it doesn't catch

- Dispatchers keep nothing on disk. If all of them restart too, nothing remembers the lost versions.
- While every dispatcher that knows is cut off, the controllers act on the old settings, under new numbers.
- A version that is more than 256 behind the latest can't be compared.

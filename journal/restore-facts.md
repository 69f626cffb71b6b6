# What a restore keeps

## The problem

Independent testers restored clusters that had changed since their backups, and 17 scripts each broke a promise: wrong scores, twice the bill, outages, and leaders that panicked.
Each had the same cause. A restore took the backup's word for everything but a short list of exceptions, and published that before it had looked at what ran.

## The design

**Every saved field has a class,** or `TestEverySavedFieldHasAClass` fails. Intent comes from the backup, observations are made again, and facts are joined from every informant: the folders, the dispatchers and now the registrars.

| fact | how it is joined | what was rejected |
| --- | --- | --- |
| the model is real | any informant's word | |
| the default model's name | the first informant's, over the leader's guess | Never guessing after a restore. A cluster with one model would then serve nothing until told its name |
| tags | the union, and listings cover all | The latest, by the version that set it. Format 6 has no such stamp, and a late informant would hide what had been rented meanwhile |
| open requests | each informant's replace those of the versions that it descends from | The union. A backup from mid-launch would hold that money for 25 minutes at every restore. By epoch alone fails likewise once a majority has restarted |
| minimum bills | none: the count waits them out where listings don't | A list from informants, which lacks the machines that ended while no controller ran |
| registrars | the highest lineup, at any time | |

**A restore is a rollout.** Versions that run are listed before anything is published, with the weights that they had. The backup's weights are goals.

## Wrong guesses

- The plan was never to send an old request again, since on EC2 even a withdrawal launches. That was safe, but a restore from a survivor's log then held 80% of a test's budget for 25 minutes.
  A repeat under the same token is counted already, and gives the outcome at once. So the restored version's own requests are repeated, if their tag and price stand and none of their names is in use.
- Starting from the informant's weights never ended under `demand max`: the version that was given up took the whole budget. The model now holds the rating that its machines are found to have.
- Believing every refused worker after a restore brought back a version that had been rolled back and retired, as a tester found. Workers are now believed only if no folder or dispatcher knows what ran.
- Strays and `followMachines` were meant to merge into the rollout. They stay, for a backup that lists no models and for a restore with no informant.

## The schedule

`TestEditsOfEveryKindMixWithRestores` mixes rollouts, canaries, rollbacks, retirements, catalogs, drains, tenants, budgets and a start of sharing with restores of any backup, under each kind of informant, late ones, old disks and changes of leader.
It has three controllers and stand-ins for dispatchers, so it judges ratings and not queries.

| seeds | failed | cause |
| --- | --- | --- |
| 520, with room in the budget | 3 | With no informant, machines of a type that the backup lacks were released, and those from before sharing got no weight |
| 200, with tight budgets too | 15 | A backup's lower budget wasn't a pending cut (12), and a model's last stray went before its replacement (3) |
| 1,000 new ones, run once | 1 | In seed 1789 a budget that was raised to $100 still showed as a pending cut, so the rig held $11 of rentals to the old $6. Nothing was overspent. [That is fixed](bugs/raise-shown-as-a-pending-cut.md) |

## What stays

- **A request with no outcome is settled by a timer.** EC2 can't cancel a token. If every repeat fails, only two things remain: a signature expires, after 15 minutes by `RequestExpired` in AWS's "Common Errors", and listings catch up.
  AWS's page "Eventual consistency in the Amazon EC2 API" advises retrying for up to five minutes, and gives no bound. A launch that is never listed looks just like one that never happened, so the choice is a timer or holding the money for good.
- **So is an instance that EC2 denies and has never listed.** It looks just like one that ended and was forgotten while no controller could ask. It gets a day if this leader or the last saw it launched, and otherwise 10 minutes.
- **A tag that no informant knows.** Taking it from the flags, and listing the backup's too, was considered. But a backup that is tried out under another tag would then adopt and release the live cluster's machines. So a controller with that tag stops, and says both readings.
  A tester pointed out that the instances' tokens name the cluster. A restore's count now reads the whole account, and counts such instances as a predecessor's, which ends none.

[The bounds of promises 3 and 4](bounds-of-money.md) has the other cases, and [a wider schedule](mixed-schedule.md) now plays real roles too.

# A cell protected itself, and not each model

**Found by** a reading of the code, and shown on real processes by independent testers.

| how it showed | cause | fix |
| --- | --- | --- |
| A model's only machine had a noisy path, and was ejected. 0 to 7 of its 1,600 queries were answered | What was spare was summed over all models | Ejection is decided for each *crew*: the machines of one version, or the shared ones. No version's last machine is sidelined |
| A flood of one model parked both machines of another, which had 64 to 69% in time | The cell's weakest machines were parked, whatever they ran | Each crew parks its own share, and keeps 24 at work unless it is flooded itself |
| A model with 4% of the load was refused for as long as its dispatcher was cut off | A dispatcher bid for machines only if it refused 5% of all its queries | It also bids while it has no way to some version that has shoppers |
| A dispatcher that was cut off from its peers kept its callers and its machines. 43 to 45% were in time | It gives machines up only when idle, and its gateway stayed ready | While a dispatcher that most others reach lacks a model, one that is cut off isn't ready. Balancers leave it, and it yields |
| A frozen machine's queries waited until it was dropped, if other models served in its cell | Its batches counted as under way | They don't keep a query from another cell |

**Cost.** A cell of many small crews parks fewer machines on hosts that are short of CPU. Callers that keep to a dispatcher which is cut off, whatever its readiness, lose its own models too.

**Rejected.** Turning a gateway unready whenever it lacks a model. With two dispatchers, or with a model that has no machine at all, every gateway would go.

**Tests.** `TestAnotherModelsIdleMachinesAreNoReasonToEjectOne`, `TestParkingLeavesASmallModelTheMachinesThatItsLoadNeeds`, `TestEveryModelIsServedThoughItsDispatcherIsCutFromTheOthers`, `TestAFrozenMachinesQueriesGoToAnotherCellThoughOtherModelsServeInItsOwn`.

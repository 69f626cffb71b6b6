# After a restore, every leader panicked

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** The backup was from the middle of a model's or a type's retirement, and machines of it had been rented again since. One version adopted those machines and dropped their type. Each leader then died on the type of one that was booting, after restarts too.
- **Cause:** A type was dropped once the saved version had none of its machines. The draft's own weren't counted.
- **Fix:** They are. A booting machine whose type is missing is released, so a state that was saved like that recovers.
- **Tests:** `TestARestoreDropsNoRetiredModelWhoseMachinesItAdopts`, `TestARetiringTypeStaysForAMachineThatTheSameVersionAdopts`. The controllers' rig now checks at every version that each machine has a type.

# `retire` made the other versions' unearned weights final

- **Found by:** a reading of the code.
- **How it showed:** Not seen in a run. A weight that had moved only for want of machines could no longer move back.
- **Cause:** It cleared `Ahead` in every version, to keep the sum at 0.
- **Fix:** It clears only what the retired version was owed.
- **Tests:** `TestRetiringAVersionLeavesTheOthersUnearnedWeights`.

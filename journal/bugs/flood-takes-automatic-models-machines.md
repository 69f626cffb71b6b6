# A flood of one `auto` model took another's machines

- **Found by:** a reading of the fix of H15.
- **How it showed:** The other model was rated for 45 queries a second, of 1,000.
- **Cause:** A short budget is divided in proportion to the demands, and any client can raise an automatic one without limit.
- **Fix:** The rule that protects fixed demands from automatic ones now also protects the others from one that asks for over twice what it holds.
- **Test:** `TestAFloodTakesNoMachineFromAnotherAutomaticDemand`.
- **Options that lost:** Equal shares let a small model's flood take from a large one. "Nobody gives up what it needs" starves whichever model's day begins later.

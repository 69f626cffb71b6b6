# V3: a late change undid a later one that named the same thing another way

- **Found by:** three independent tests.
- **How it showed:** `price small` undid `price ads/1:small`, a catalog for one model undid a price, and a delayed drain or removal undid the cure.
- **Cause:** A setting's name was made from the text that was typed. Drains and removals had no name, and a restore listed only some.
- **Fix:** Names are made from the resolved model, version and type. A catalog names each of its prices, and a retirement all that it discards. Workers and dispatchers have names too. Any base from before a restore conflicts. Old names are folded into one, so that the list is bounded.
- **Tests:** `TestAnEditConflictsByWhatItChangesHoweverItIsSpelt`, `TestNoEditFromBeforeARestoreIsSavedAfterIt`, `TestAForgottenNameStillStopsALateEdit`.
- **What failed, or was guessed wrong:** Comparing the settings before and after the edit was considered. It misses an edit that sets a value to what it already is, which a later one must still not undo.

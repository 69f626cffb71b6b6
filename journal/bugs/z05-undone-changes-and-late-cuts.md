# Z5: two checkers could miss an undone change and a late cut

- **Found by:** a reading of the checkers against the promises.
- **How it showed:** Only in planted records. No run is known to have been misjudged.
- **Cause:** `lab/check` ignored every version in the second after a change was acknowledged, or 11 s near a controller's fault, since versions may be reported late. The audit started its 10 s again at each further cut.
- **Fix:** Once a version has saved the change, the order of the versions decides, which needs no clock. The audit times each budget by itself.
- **Tests:** `TestAChangeThatIsUndoneForAMomentIsNoticed`, `TestAFurtherCutGivesAnEarlierOneNoMoreTime`.
- **Left:** A change with the same amount as an earlier one is still judged by time. Records hold no change but those of the budget and prices, so the others are checked only by the controller's tests. [The other gaps](z05-checkers-gaps.md) have their own file.

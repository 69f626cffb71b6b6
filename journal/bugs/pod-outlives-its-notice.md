# A Pod that outlived its notice was billed for good

- **Found by:** an independent tester, against a real control plane.
- **How it showed:** A node's termination taint was withdrawn before the replacements were up. Its Pods stayed `warned`, unrated and billed, and the rating was 115 on a demand of 200.
- **Cause:** A warned machine was released only once it was replaced within its notice, or had left its dispatcher. That assumed that every notice comes true.
- **Fix:** A machine that runs 10 s past its notice is released. A leader that was never told the notice's end allows 2 minutes more, from its own start.
- **Cost:** A healthy Pod is replaced, and not taken back.
- **Test:** `TestAMachineThatOutlivesItsNoticeMakesWayOnAFullBudget`.

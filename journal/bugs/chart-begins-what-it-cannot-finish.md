# The chart began upgrades that it couldn't finish

- **Found by:** two independent testers, against a real control plane.
- **How it showed:** A larger `controller.storage.size` left the controllers on the old image and the other roles on the new. An upgrade from 0.5.0 replaced pods one at a time with ones that their peers couldn't talk to, and never ended.
- **Cause:** The chart checked only the number of controllers against what runs.
- **Fix:** It also checks the claim and the node protocol, which the controllers' pods now carry as an annotation, and refuses before it changes anything.
- **Tests:** `expectFixedValuesRefused`, in the test that follows the manual, and `TestTheChartKnowsItsReleasesProtocol`.

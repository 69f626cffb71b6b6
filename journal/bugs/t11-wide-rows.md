# T11: the rating ignored the bytes in a row

- **Found by:** the comparison with HAProxy, at 300 features.
- **How it showed:** A dispatcher relays about 0.5 GB a second. `peak` with 300 features was rated for about twenty times that on each.
- **Cause:** A dispatcher's assumed capacity counted queries and products only.
- **Fix:** It counts 8 ns for each feature. The plan has cells enough to be 60% busy with those, and the rating is bounded by the cells that there are, since a dispatcher on standby relays nothing to machines. The leader's measurement corrects the sum, as before.
- **Test:** `TestWideRowsAreRatedWithinWhatTheDispatchersCanRelay`.
- **Left:** The figure is from one measurement, by the Go client. JSON costs more for a feature, and a model's own tensors have no declared width. Both show only once the dispatchers are saturated.

# A catalog that dropped a zone made every later change invalid

- **Found by:** an independent tester, on real processes, in plain use.
- **How it showed:** A shared pool got a catalog without a zone that `min_zones` needed, or without the only type that met a model's deadline. Once that type's machines had gone, even `budget 0` was `invalid`.
- **Cause:** There were two. The check of the settings counted retiring types, so the catalog passed, and the leader later took those types out unchecked. And every change had to pass the whole check, so one saved fault blocked all changes, and two blocked their own repair.
- **Fix:** Retiring types excuse no fault, so such a catalog is refused with the reason. The check lists all faults, and a change is refused only for one that it adds. That also frees a cluster which an earlier release left in this state.
- **Cost:** A change to faulty settings is checked twice.
- **Tests:** `TestACatalogThatASharedModelCouldNotLiveWithIsRefused` and `TestACutIsSavedAndMetWhateverIsWrongWithTheSettings`.

# A file didn't drop a type that only an earlier version had

- **Found by:** a model's reading of the code.
- **How it showed:** A rollback would have rented it at its old price.
- **Cause:** `apply` compared the file only with each model's heaviest version, and not at all if no field changed.
- **Fix:** Every new file is compared with every version.
- **Test:** `TestAFileDropsATypeThatOnlyAnEarlierVersionHas`.

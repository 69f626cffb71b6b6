# A rare urgent class was never in the rated mix

- **Found by:** a reading of the code, for a class of 1% with a deadline of 8 ms that was a quarter late.
- **Cause:** A mix counted as changed only if 5% of its queries or products had. So no rating or policy allowed for that class, though each class is promised its own 99%.
- **Fix:** Queries with under half of the shortest deadline count from 0.2%, beyond chance. They are vetted as any new class is.
- **Test:** `TestARareUrgentClassIsNoticed`.

# One quick machine set its whole type's speed

- **Found by:** random fault schedule 990950.
- **How it showed:** The only small box left ran at 111% of its profile. The leader later swapped the pool for 72 of them, rated at that speed, and released machines that the demand needed.
- **Cause:** A type counted as faster from 10%, however few machines had shown it. A spread of 10% in time allows one machine 11% in speed.
- **Fix:** A higher speed counts only beyond what the spread allows the mean of so many machines.
- **Test:** `TestOneQuickMachineSpeaksForNoOthers`.

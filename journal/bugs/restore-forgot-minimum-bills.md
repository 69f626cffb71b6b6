# A restore spent money that minimum bills still took

- **Found by:** an independent tester, on real processes.
- **How it showed:** With a `minimum_bill` of 150 s, the simulated cloud billed $1.80 on $1.
- **Cause:** A restore drops the machines that have ended, and that cloud lists them for only a minute.
- **Fix:** A cloud states how long it lists an ended instance. If its minimum bill is longer, the count after a restore waits that out. It costs nothing on EC2.
- **Test:** `TestARestoreSpendsNoMoneyThatAForgottenMinimumBillTakes`.

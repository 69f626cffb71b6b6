# A partition left one cell refusing while another had room

- **Found by:** an independent test, on real processes.
- **How it showed:** 67 to 97% in time for as long as the cut lasted: when most clients reached one cell, when one gateway lacked one cell, and when one machine was alone at a standby.
- **Cause:** With 8 cells or fewer nothing levels the load, and a full cell never passed a query on.
- **Fix:** A cell with an excess of over 0.5% passes it, once, to cells that refuse under 5%. In an overload all refuse, so nothing is passed. Nor is it while the hosts are short of CPU.
- **Tests:** `TestACellPassesItsExcessToOneWithRoom`.
- **What failed, or was guessed wrong:** One threshold for both sides needs no mark on passed queries, but one chance refusal then closed the other cell for several reviews, and 2.5% were missed. So a relay now marks its connections. With declared tenants the excess came in bursts, and 9% of the queries were still refused, until [tenants were held back smoothly](t05-mild-floods.md).

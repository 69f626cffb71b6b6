# A change without a ticket outlived its caller

- **Found by:** a model's reading of the code.
- **How it showed:** A paused controller could save it after the caller had given up, and seen that the versions lacked it.
- **Cause:** The controller got a fresh ticket for it, however old it was.
- **Fix:** Once it has the ticket, it drops the change if the caller has hung up. [That narrows the case](../bounds-of-money.md).
- **Test:** `TestAChangeWithoutATicketIsDroppedIfItsCallerHasHungUp`.

# A restore waited for ever for a host that it left out

- **Found by:** a review of the code.
- **How it showed:** The restored controller said `waiting to hear from` an address in nobody's flags.
- **Cause:** It waited for every address that it had heard of, and a survivor's old log named the lost host.
- **Fix:** It waits only for those in its flags. Any other that answers still counts as a witness.
- **Test:** `TestARestoreWaitsForNoHostThatItLeftOut`.

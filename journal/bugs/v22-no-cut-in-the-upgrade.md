# V22: no cut was carried out in the upgrade from `ae0c69b`

- **Found by:** a reading of the changelog, confirmed on real processes.
- **How it showed:** With the last controller upgraded and the simulated cloud still old, a cut waited until the cloud was restarted.
- **Cause:** The two speak different protocols, and the steps restarted the cloud last.
- **Fix:** The cloud is restarted after the first controller. Some controller then always speaks its protocol, and takes the leadership over.
- **Tests:** With both real binaries, a cut after each step was met in at most 0.5 s. In the former order, one was still unmet after 15 s.
- **What failed, or was guessed wrong, and what is left:** A lone controller and its cloud must be restarted together. Meanwhile the cloud answers no controller, which the promise allows for.

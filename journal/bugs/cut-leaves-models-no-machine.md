# A cut left half of the models with no machine

- **Found by:** an independent tester.
- **How it showed:** Six models each had a machine at $0.30. A cut to $0.90 left three with none, though a type at $0.10 serves.
- **Cause:** A model's floor was the price of what it held, and became 0 if that didn't fit. Pools that rented in one round could also take each other's floors.
- **Fix:** Every model gets the cheapest machines that serve it before any keeps a dearer one, and a round keeps that money for it. Our first form took the cheapest single machine, and a second tester ended all service with a type that can't score a query alone.
- **Cost:** A model whose only machine is too dear has none for a boot.
- **Test:** `TestACutLeavesEachModelAMachineIfItBuysOne`, `TestAFoundingOnAShortBudgetGivesEachModelAMachine` and `TestACutSwapsNoMachineForOneThatCannotServe`.

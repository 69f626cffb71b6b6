# Top K was invalid once its rows were unmarked

**Who found it.** An independent tester, on the system's own programs.

**How it showed.** A version with `per_row=*` lost its name, and every top K query then got 400, "Declare its tensors in per_row". So did a list of one product, while two versions differed in `per_query`.

**Cause.** The dispatcher counted products by the marks that allow splitting. Those are also cleared for causes that say nothing of the count.

**Fix.** The sender counts by the declaration, and the dispatcher takes its count. A worker that may not share queries keeps its declaration in `Signature.Unshareable`, which splits nothing. If versions would count differently, the query names one. Each answer is still checked against the count.

**Tests.** `TestTopKNeedsOnlyTheDeclarationWhereQueriesGoWhole` and `TestTopKNamesAVersionIfTheVersionsCountOtherProducts`.

# W20: a server that ran another model was believed

**Found by** an independent test, with servers that ignore the name in the path.

**Cause.** The worker never read the name in the metadata or in an answer.

**Fix.** Both must be the URL's, or empty. Some platforms answer under an internal name, so `answers_as` allows one more.

**Tests.** `TestAServerThatRunsAnotherModelStaysOut`, `TestAnAnswerUnderAnotherModelsNameIsThrownAway`.

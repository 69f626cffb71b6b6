# Top K shuffled an output that belongs to the whole query

**Found by** an independent tester.

**How it showed.** A model declared `shopper_vector` with the fixed shape [8]. With 8 products and top K, or from a last stage with `best: 8`, the caller got it permuted and cut, with status 200. At other lengths the query was `invalid`.

**Cause.** Outputs were taken to have a row for each product by their length alone. Inputs already went by what the version declares.

**Fix.** Outputs go by the same declaration. Replies carry no signature, so the pipeline looks the version up among those that its dispatcher knows, and only for an answer that has such a second output.

**Test.** `TestAnOutputOfTheWholeQueryIsNeverCutToTheBestRows` in `pipeline`.

**The first fix was incomplete.** It took a version that it couldn't find for one that declares nothing, and a worker that is stopping is no longer announced. A second tester got the shuffle again in an orderly restart. The versions are now kept from when the call was packed, and one that still isn't found gives a `model error`: `TestAnOutputOfTheWholeQueryIsNotCutOnceItsVersionHasLeft`.

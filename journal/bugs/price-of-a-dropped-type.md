# A price for a version that lacks the type went to another model

- **Found by:** an independent test of the operator's tools, on real processes.
- **How it showed:** `price ads/1:small 0.11` arrived after `ads` had dropped that type, and priced the default model's dearer instances.
- **Cause:** A version without the type was taken for no version in particular.
- **Fix:** A name with a model in it is refused unless that model has the type.
- **Test:** `TestAPriceForAModelThatLacksTheTypeIsNoneForAnothers`.

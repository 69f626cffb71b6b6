# Invisible characters passed in names

*Model-written.*

**Seen.** A type named `cpu` with a joiner, a variation selector or a Hangul filler after it was another type than `cpu`, and looked the same.

**Cause.** The reader refused Unicode's spaces and format characters. Other invisible characters count as letters, marks or symbols, and the two joiners were allowed everywhere, because Persian and Indic words need them.

**Fix.** It refuses every default ignorable code point, and three blank symbols. A joiner or a selector is allowed only after a character outside Latin-1 and the Latin, Greek and Cyrillic scripts. `TestANameWithAnInvisibleCharacterIsRefused` checks it.

**Left.** Letters of two scripts that look alike, and a needless joiner inside a word of a script that uses them.

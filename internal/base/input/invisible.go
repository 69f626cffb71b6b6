package input

import "unicode"

// blanks are symbols that fonts draw as nothing, though Unicode doesn't call them ignorable: the blank Braille pattern, the object
// replacement character and the null notehead.
var blanks = &unicode.RangeTable{
	R16: []unicode.Range16{{Lo: 0x2800, Hi: 0x2800, Stride: 1}, {Lo: 0xfffc, Hi: 0xfffc, Stride: 1}},
	R32: []unicode.Range32{{Lo: 0x1d159, Hi: 0x1d159, Stride: 1}},
}

// firstInvisible returns the first character of a text that can't be told from a plain space, or from none. Text that is pasted from a
// web page has these. Two names that look alike would then differ, and YAML starts no comment after one, so "cpu # cheap" could be a name.
//
// A joiner or a variation selector does change the look of a word in scripts such as Persian, or of an emoji. So it may follow a
// character of those, but not one of a script that has no use for it, as in "cpu\u200d".
func firstInvisible(text string) (c rune, found bool) {
	previous := ' '
	for _, c := range text {
		if unicode.In(c, unicode.Join_Control, unicode.Variation_Selector) {
			found = previous <= unicode.MaxLatin1 || unicode.In(previous, unicode.Latin, unicode.Greek, unicode.Cyrillic, unicode.Join_Control)
		} else {
			found = c != ' ' && unicode.In(c, unicode.Z, unicode.Cf, unicode.Other_Default_Ignorable_Code_Point, blanks)
		}
		if found {
			return c, true
		}
		previous = c
	}
	return 0, false
}

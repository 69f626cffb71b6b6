package wire

import "strconv"

// ShopperName writes a shopper that came as a floating-point number, so that 42.0 is the shopper 42.
func ShopperName(number float64) string {
	if number == 0 {
		return "0" // -0 too
	} else if number >= 1<<53 || number <= -1<<53 {
		return strconv.FormatFloat(number, 'f', 0, 64) // the exact digits, not the fewest
	}
	return strconv.FormatFloat(number, 'f', -1, 64)
}

// Shopper returns the ID that places a shopper: its name as a 64-bit integer, signed or not, or else a hash of the name.
func Shopper(name string) uint64 {
	if id, err := strconv.ParseUint(name, 10, 64); err == nil {
		return id
	} else if id, err := strconv.ParseInt(name, 10, 64); err == nil && id < 0 {
		return uint64(id)
	}
	return Key(name)
}

package sets

// FirstOfCommonest returns the first of the items whose key most of them have. There must be an item.
func FirstOfCommonest[T any, K comparable](items []T, key func(T) K) T {
	counts := map[K]int{}
	for _, item := range items {
		counts[key(item)]++
	}
	first, most := items[0], 0
	for _, item := range items {
		if n := counts[key(item)]; n > most {
			first, most = item, n
		}
	}
	return first
}

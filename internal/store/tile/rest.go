package tile

import "slices"

// A share's lanes add up to the group's totals less all the other lanes. Neighbours often have the same labels, so the
// others may lie in fewer pages.

// RestOfTotals returns the share for which that spares the most pages, and their number. It is -1 if none is spared.
func RestOfTotals(shares []int16) (rest int16, spared int) {
	alike := make([]int16, 0, len(Set{})) // the share of each page that has just one
	unwanted := 0
	for page := range slices.Chunk(shares, Lanes) {
		switch {
		case !slices.Equal(page[1:], page[:len(page)-1]):
		case page[0] < 0:
			unwanted++
		default:
			alike = append(alike, page[0])
		}
	}
	rest = -1
	for _, share := range alike {
		pages := -unwanted
		for _, other := range alike {
			if other == share {
				pages++
			}
		}
		if pages > spared {
			rest, spared = share, pages
		}
	}
	return rest, spared
}

// AppendOthers appends the shares of the lanes that must then be read. Those that had none stand in for the rest's own.
func AppendOthers(dst, shares []int16, rest int16) []int16 {
	for _, share := range shares {
		switch {
		case share == rest:
			share = -1
		case share < 0:
			share = rest
		}
		dst = append(dst, share)
	}
	return dst
}

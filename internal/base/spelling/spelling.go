// Package spelling finds the name that somebody probably meant.
package spelling

import "strings"

const (
	// longest is how much of a typed name is compared.
	longest = 255
	// mostPairs bounds the pairs of bytes that are compared, to some milliseconds' worth.
	mostPairs = 1 << 23
)

// Nearest returns the first of the known names that takes the fewest edits to reach, apart from case.
// Of very many, it tries only the first.
func Nearest(typed string, known []string) (nearest string) {
	typed = strings.ToLower(typed[:min(len(typed), longest)])
	least, pairs := -1, 0
	for _, other := range known {
		if pairs += len(typed) * len(other); pairs > mostPairs {
			break
		}
		if edits := editDistance(typed, strings.ToLower(other)); least < 0 || edits < least {
			nearest, least = other, edits
		}
	}
	return nearest
}

// editDistance counts the bytes that must be added, dropped or changed to turn a into b.
func editDistance(a, b string) int {
	row := make([]int, len(b)+1) // from the part of a so far to each beginning of b
	for j := range row {
		row[j] = j
	}
	for i := range len(a) {
		diagonal := row[0]
		row[0]++
		for j := range len(b) {
			if a[i] != b[j] {
				diagonal++
			}
			diagonal, row[j+1] = row[j+1], min(row[j]+1, row[j+1]+1, diagonal)
		}
	}
	return row[len(b)]
}

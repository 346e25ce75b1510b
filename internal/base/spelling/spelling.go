// Package spelling finds the name that somebody probably meant.
package spelling

import "strings"

// longest is how much of a typed name is compared.
const longest = 255

// Nearest returns the first of the known names that takes the fewest edits to reach, apart from case.
func Nearest(typed string, known []string) (nearest string) {
	typed = strings.ToLower(typed[:min(len(typed), longest)])
	least := -1
	for _, other := range known {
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

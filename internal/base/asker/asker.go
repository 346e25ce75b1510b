// Package asker names those who share a node. An asker is one token at one address, and its users divide its share.
package asker

import "strings"

const separator = "\n" // which no token's name, address or header holds

// For names one of an asker's users. Without a user, that is the asker's own name.
func For(asker, user string) string {
	if user == "" {
		return asker
	}
	return asker + separator + user
}

// Of returns the asker of a name that [For] has made.
func Of(user string) string {
	asker, _, _ := strings.Cut(user, separator)
	return asker
}

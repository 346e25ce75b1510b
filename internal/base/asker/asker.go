// Package asker names those who share a node. An asker is one token at one address, and its users divide its share.
package asker

import "strings"

const separator = "\n" // which no token's name, address or header holds

// Copying ends the name of a user who copies readings or machines, which has a share apart from that user's questions.
const Copying = " copying"

// At names a token at an address.
func At(token, address string) string { return token + "@" + address }

// Parts undoes [At] and [For].
func Parts(name string) (token, address, user string) {
	token, user, _ = strings.Cut(name, separator)
	if at := strings.LastIndexByte(token, '@'); at >= 0 {
		token, address = token[:at], token[at+1:]
	}
	return token, address, strings.TrimSuffix(user, Copying)
}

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

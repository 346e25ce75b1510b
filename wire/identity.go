package wire

import (
	"crypto/sha256"
	"fmt"
	"time"
)

// Identity returns what backups know a machine as: by its name and start in an archive. See [Listing.Identities].
func Identity(archive, name string, start int64) string {
	return fmt.Sprintf("%s%.10x", IdentityTag(archive), sha256.Sum256(fmt.Appendf(nil, "%d %s", start, name)))
}

// Alias returns the name under which a machine with some start is restored, if its own is another's.
func Alias(name string, start int64) string {
	return name + "@" + time.UnixMilli(start).UTC().Format("20060102T150405Z")
}

// IdentityTag begins the identities of an archive's machines.
func IdentityTag(archive string) string { return fmt.Sprintf("%.6x-", sha256.Sum256([]byte(archive))) }

package wire

import (
	"crypto/sha256"
	"fmt"
)

// Identity returns what backups know a machine as: by its name and start in an archive. See [Listing.Identities].
func Identity(archive, name string, start int64) string {
	return fmt.Sprintf("%s%.10x", IdentityTag(archive), sha256.Sum256(fmt.Appendf(nil, "%d %s", start, name)))
}

// IdentityTag begins the identities of an archive's machines.
func IdentityTag(archive string) string { return fmt.Sprintf("%.6x-", sha256.Sum256([]byte(archive))) }

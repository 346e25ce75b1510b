package wire

import "strings"

// RevokedHeader lists the common names of certificates that removed nodes had, with commas between.
const RevokedHeader = "Lacuna-Revoked"

// NodeSubject returns the common name of a node's own certificate, or for "" that of one that any node may show.
func NodeSubject(node string) string { return strings.TrimSpace("Lacuna node " + node) }

package placement

import (
	"errors"
	"fmt"
	"slices"
)

// Key is the kind of certificate that a node shows its peers. It is empty without credentials, and until ToldFeatures is on.
type Key string

// The kinds of key.
const (
	// OwnKey names the one node that may use it.
	OwnKey Key = "own"
	// SharedKey names none.
	SharedKey Key = "shared"
)

// KeyToRecord returns what the cluster keeps of a node's kind of key.
func (c *Cluster) KeyToRecord(key Key) Key {
	if c.Features < ToldFeatures {
		return ""
	}
	return key
}

// revokeKey notes that a node has left with its key. One that showed the shared key may have been given its own too.
func (c *Cluster) revokeKey(n Node) {
	if n.Key != "" {
		c.Revoked = append(slices.Clip(c.Revoked), n.Name)
	}
	c.SharedKeyLeft = c.SharedKeyLeft || n.Key == SharedKey
}

// ErrRevoked is wrapped by the refusal of a key that a removed node had.
var ErrRevoked = errors.New("its certificate was revoked")

// CheckKey returns why no peer may go by a name with some kind of key, or nil.
func (c *Cluster) CheckKey(name string, key Key) error {
	const mend = "run lacuna init --node %s, and give the node the node.pem that this makes"
	n, member := c.Node(name)
	switch {
	case slices.Contains(c.Revoked, name):
		return fmt.Errorf("node %s is refused, since %w when it was removed; to add its machine again, choose a new name, "+mend,
			name, ErrRevoked, "NAME")
	case key == OwnKey:
		return nil
	case !member && c.SharedKeyLeft:
		return fmt.Errorf("node %s is refused, since %w when a node that shared it was removed; "+mend, name, ErrRevoked, name)
	case n.Key == OwnKey, len(c.Nodes) > 0 && len(c.Sharers()) == 0:
		return fmt.Errorf("node %s is refused, since it shows a shared certificate and needs its own; "+mend, name, name)
	}
	return nil
}

// Sharers returns the members that have no key of their own.
func (c *Cluster) Sharers() (names []string) {
	for _, n := range c.Nodes {
		if n.Key != OwnKey {
			names = append(names, n.Name)
		}
	}
	return names
}

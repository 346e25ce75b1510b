package placement

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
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

// With adds to a shared key the public half of one that only the node's data folder has, unless that is empty.
func (k Key) With(public []byte) Key {
	if k != SharedKey || len(public) == 0 {
		return k
	}
	return k + ":" + Key(base64.RawStdEncoding.EncodeToString(public))
}

// Kind undoes With.
func (k Key) Kind() Key {
	kind, _, _ := strings.Cut(string(k), ":")
	return Key(kind)
}

// Covers tells whether a key that is shown is this recorded one.
func (k Key) Covers(shown Key) bool { return k == shown || k == shown.Kind() }

// KeyToRecord returns what the cluster keeps of a node's kind of key.
func (c *Cluster) KeyToRecord(key Key) Key {
	switch {
	case c.Features < ToldFeatures:
		return ""
	case c.Features < ProvedFeatures:
		return key.Kind()
	}
	return key
}

// revokeKey notes that a node has left with its key. One that showed the shared key may have been given its own too.
func (c *Cluster) revokeKey(n Node) {
	if n.Key != "" {
		c.Revoked = append(slices.Clip(c.Revoked), n.Name)
	}
	c.SharedKeyLeft = c.SharedKeyLeft || n.Key.Kind() == SharedKey
}

// DoubtSharedKey is for the switch to ToldFeatures, before which a removal left no record. But it moved seats.
func (c *Cluster) DoubtSharedKey() {
	c.SharedKeyLeft = slices.ContainsFunc(c.Shards, func(s Shard) bool {
		return slices.ContainsFunc(s.Seats[:], func(seat Seat) bool { return seat.Generation > 0 })
	})
}

// ErrRevoked is wrapped by the refusal of a key that a removed node had.
var ErrRevoked = errors.New("its certificate was revoked")

// OwnKeyStep tells how a node gets a key of its own.
func OwnKeyStep(name string) string {
	return fmt.Sprintf("run lacuna init --node %s on the folder that has ca.key, and give the node that folder's nodes/%[1]s/node.pem", name)
}

// CheckKey returns why no peer may go by a name with some kind of key, or nil.
func (c *Cluster) CheckKey(name string, key Key) error {
	n, member := c.Node(name)
	switch {
	case slices.Contains(c.Revoked, name):
		return fmt.Errorf("node %s is refused, since %w when it was removed; to add its machine again, choose a new name, %s",
			name, ErrRevoked, OwnKeyStep("NAME"))
	case key == OwnKey:
		return nil
	case !member && c.SharedKeyLeft:
		return fmt.Errorf("node %s is refused, since %w when a node that shared it was removed; %s", name, ErrRevoked, OwnKeyStep(name))
	case n.Key == OwnKey, len(c.Nodes) > 0 && len(c.Sharers()) == 0:
		return fmt.Errorf("node %s is refused, since it shows a shared certificate and needs its own; %s", name, OwnKeyStep(name))
	case c.SharedKeyLeft && n.Key != "" && !n.Key.Covers(key):
		return fmt.Errorf("node %s is refused, since a removed node may have its certificate too, and its disk has lost the secret "+
			"that tells them apart; %s", name, OwnKeyStep(name))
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

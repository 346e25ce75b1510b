package placement

import "slices"

// keptAddrs is how many former addresses of a node are remembered.
const keptAddrs = 32

// moveTo gives a node another address, or none.
func (n *Node) moveTo(addr string) {
	if addr == n.Addr {
		return
	}
	left := slices.Concat(n.LeftAddrs, []string{n.OldAddr, n.Addr})
	left = slices.DeleteFunc(left, func(a string) bool { return a == "" || a == addr })
	n.Addr, n.OldAddr, n.LeftAddrs = addr, "", left[max(0, len(left)-keptAddrs):]
}

// Addresses returns where a node may dial the members, given the addresses on its command line.
//
// A node that is not where the inventory has it may be a copy of a data folder, started elsewhere
// while the original runs. The inventory's addresses would lead it to the original, so it uses
// only those that it was given. Any other node uses the inventory's too. There the command line wins,
// since it may name a proxy, unless it names an address that the member has left.
func (c *Cluster) Addresses(self Node, given map[string]string) map[string]string {
	addresses := map[string]string{}
	recorded := c.Records(self)
	for _, n := range c.Nodes {
		addr, named := given[n.Name]
		left := addr == n.OldAddr || slices.Contains(n.LeftAddrs, addr)
		if recorded && n.Addr != "" && (!named || left) {
			addr = n.Addr
		}
		if addr != "" {
			addresses[n.Name] = addr
		}
	}
	return addresses
}

// Alternatives returns where else a node may look for a member that does not answer at its address in Addresses.
// Announced is where the member has said that it is, if it has called.
//
// No list of old addresses is whole, so a command line may be out of date for any member but a founder that has never
// moved. And only a leader can record a new address, while electing one may take the member's vote.
func (c *Cluster) Alternatives(self Node, member, announced string) (addresses []string) {
	n, ok := c.Node(member)
	if ok && n.Addr != "" && c.Records(self) && (n.FoundingDisk == "" || n.OldAddr != "" || len(n.LeftAddrs) > 0) {
		addresses = append(addresses, n.Addr)
	}
	if ok && announced != "" && announced != n.Addr {
		addresses = append(addresses, announced)
	}
	return addresses
}

// Records reports whether a node is a member at its address.
func (c *Cluster) Records(self Node) bool {
	n, member := c.Node(self.Name)
	return member && n.Addr == self.Addr
}

// Relocate returns the cluster as it is after moving as a whole: one member has a new address, and
// the others have none until they give theirs.
func (c *Cluster) Relocate(self Node) *Cluster {
	next := c.Clone()
	for i := range next.Nodes {
		if n := &next.Nodes[i]; n.Name == self.Name {
			n.moveTo(self.Addr)
		} else {
			n.moveTo("")
		}
	}
	return next
}

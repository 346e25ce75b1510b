package placement

import "slices"

// WantedVoters returns the size that the Raft group should have. It is five only if that puts no more of the
// group at the mercy of one zone than three would.
func (c *Cluster) WantedVoters() int {
	active, minorities := map[string]int{}, 0
	for _, n := range c.Nodes {
		if n.State == Active {
			active[n.domain()]++
			minorities += one(active[n.domain()] <= 2)
		}
	}
	if minorities >= 5 || len(active) < 3 && c.activeCount() >= 5 {
		return 5
	}
	return 3
}

// nextVoter returns the fit node in some state whose zone has the fewest voters, or "".
func (c *Cluster) nextVoter(voters []string, state NodeState, fit func(node string) bool) (best string) {
	fewest := len(voters) + 1
	for _, n := range c.Nodes {
		if near := c.votersIn(n.domain(), voters); n.State == state && !slices.Contains(voters, n.Name) && fit(n.Name) && near < fewest {
			best, fewest = n.Name, near
		}
	}
	return best
}

func (c *Cluster) votersIn(domain string, voters []string) (count int) {
	for _, name := range voters {
		n, _ := c.Node(name)
		count += one(n.domain() == domain)
	}
	return count
}

// tipsTheBalance tells whether a fifth voter would give a majority to nodes of one zone that share no shard. They may
// all lose their disks at once, so after a full restart nobody could lead until a missing zone was back.
func (c *Cluster) tipsTheBalance(node string, voters []string) bool {
	n, _ := c.Node(node)
	if len(voters) != 4 || c.votersIn(n.domain(), voters) != 2 {
		return false
	}
	inZone := append(slices.Clone(voters), node)
	inZone = slices.DeleteFunc(inZone, func(name string) bool { m, _ := c.Node(name); return m.domain() != n.domain() })
	return c.Quorums(func(name string) bool { return slices.Contains(inZone, name) }) == 0
}

// HealVoters returns the one node to add to the Raft group or to remove from it next, if any. A
// fit node could vote now; a lost one has been silent for long.
//
// A lost voter is removed even if nothing can replace it, down to two voters. Two need each other
// just as they did with the third silent, but either can restart without hearing from the third.
func (c *Cluster) HealVoters(voters []string, fit, lost func(node string) bool) (add, remove string) {
	staying := slices.DeleteFunc(slices.Clone(voters), func(name string) bool {
		n, _ := c.Node(name)
		return n.State != Active
	})
	if i := slices.IndexFunc(voters, lost); i >= 0 && len(voters) > 2 {
		return "", voters[i]
	}
	// A zone with two voters more than another that could take one gives one up.
	crowded := ""
	most := 0
	for _, name := range staying {
		n, _ := c.Node(name)
		if near := c.votersIn(n.domain(), staying); near >= most {
			crowded, most = name, near
		}
	}
	eligible := func(node string) bool { return fit(node) && !c.tipsTheBalance(node, staying) }
	if next := c.nextVoter(staying, Active, eligible); next != "" {
		n, _ := c.Node(next)
		uneven := len(staying) == c.WantedVoters() && most > c.votersIn(n.domain(), staying)+1
		if len(staying) < c.WantedVoters() || uneven {
			return next, ""
		}
	}
	// A drained node votes while no active one can make up three.
	if next := c.nextVoter(voters, Draining, fit); next != "" && len(voters) < 3 {
		return next, ""
	}
	// A working voter is given up only while all that stay work too.
	if slices.ContainsFunc(staying, func(name string) bool { return !fit(name) }) || len(staying) < 3 {
		return "", ""
	}
	if i := slices.IndexFunc(voters, func(name string) bool { return !slices.Contains(staying, name) }); i >= 0 {
		return "", voters[i]
	}
	if len(staying) > c.WantedVoters() {
		return "", crowded
	}
	return "", ""
}

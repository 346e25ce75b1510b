package wire

import "strings"

// PoolTarget is the one stream of a [PoolMachine]. It never has a scrape, and its tails hide the pool's unknown members.
const PoolTarget = TargetPrefix + "pool"

const poolPrefix = "pool/"

// PoolMachine returns the machine that stands for the members of a site's pool that the archive does not know.
func PoolMachine(pool, site string) string { return poolPrefix + pool + "@" + site }

// IsPoolMachine tells whether a name is that of one.
func IsPoolMachine(name string) bool { return strings.HasPrefix(name, poolPrefix) }

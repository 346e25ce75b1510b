package manual

import (
	"os"
	"path/filepath"
	"testing"
)

// trust vouches for a running node's disk, once the command shows some words of what the node waits for.
func (c *cluster) trust(n *node, waitsFor string) {
	c.Helper()
	line := c.quote("lacuna node trust --data /var/lib/lacuna", "/var/lib/lacuna", n.Dir)
	c.awaitSaying(line+" || true", waitsFor)
	c.fails(line, "nothing is changed yet")
	c.run(line + " --yes")
}

func TestTrustingANodeThatKeepsRunning(t *testing.T) {
	c := open(t, "reference/backup.md").found(3)
	c.awaitSaying("lacuna node trust --yes --data "+c.dir+" || true", "no data folder")
	c.awaitSaying("lacuna node trust --data "+c.nodes[0].Dir+" || true", "no node waits")
	c.crash(c.nodes...)
	c.reboot(c.nodes...)
	c.wipe(c.nodes[1])
	c.start(c.nodes...)
	c.unready(c.nodes[1], "lacuna node trust")
	c.trust(c.nodes[1], "restart this node once with "+trustDisk)
	c.sound()
}

func TestTheWordForOneStartCountsForNoOther(t *testing.T) {
	c := open(t, "reference/backup.md").found(3)
	n := c.nodes[1]
	c.crash(c.nodes...)
	c.reboot(c.nodes...)
	c.wipe(n)
	c.start(c.nodes...)
	const stop = "restart this node once with " + trustDisk
	show := "lacuna node trust --data " + n.Dir + " || true"
	c.awaitSaying(show, stop)
	earlier := c.read(filepath.Join(n.Dir, "waiting"))
	c.stop(n)
	c.start(n)
	c.awaitSaying(show, stop)

	word := filepath.Join(n.Dir, "trusted")
	c.must(os.WriteFile(word, []byte(earlier), 0o600))
	c.awaitSaying("ls "+word+" || true", "No such file")
	c.unready(n, stop)
	c.awaitSaying(show, stop)

	c.crash(n)
	c.fails("lacuna node trust --yes --data "+n.Dir, "nothing has changed")
	c.start(n)
	c.unready(n, stop)
}

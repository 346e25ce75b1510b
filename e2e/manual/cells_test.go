package manual

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestGivingAnArchiveCellsAndSpreadingARegion(t *testing.T) {
	d := open(t, "operations.md", "reference/backup.md", "reference/cluster.md")
	old := d.foundSecured("--retention", "30d")
	d.run("lacuna token create agents --role write --site ayr >agent.token")
	a := d.agent("n1.ayr", "--token-file agent.token --label grid=north")
	a.allSaved()

	c := d.plan("new", 12, "--cell-label", "grid", "--retention", "30d")
	c.history = old.history
	c.run("lacuna init --node n4,n5,n6,n7,n8,n9,n10,n11,n12")
	c.handOut(credentials)
	c.start(c.nodes...)
	c.ready()
	both := []string{"OLD", strings.Join(urls(old.nodes), ","), "NEW", strings.Join(urls(c.nodes), ",")}
	d.step("lacuna backup - --url OLD | lacuna restore - --url NEW", both...)
	old.write(3)
	a.measures(2)
	a.stop()
	d.run("lacuna token create agents --role write --site ayr >agent.token")
	a.start("--token-file agent.token --label grid=north")
	a.measures(2)
	d.step("lacuna backup - --url OLD | lacuna restore - --url NEW", both...)
	d.fails("lacuna query jobs", "vouch")
	d.step("lacuna machines vouch --yes --url NEW", both...)
	old.stop(old.nodes...)
	c.sound()
	a.allSaved()
	a.stop()

	stop := c.traffic()
	for _, cells := range []int{2, 1} {
		d.step("lacuna spread north --cells 2", "2", fmt.Sprint(cells))
		d.awaitSaying(`lacuna status | grep -cE '^[12] +[0-9]+% .* north'`, fmt.Sprint(cells))
		c.members("the moves have ended", func(members []client.Member) bool {
			return !slices.ContainsFunc(members, func(m client.Member) bool { return m.Moving > 0 })
		})
	}
	stop()
	c.sound()
}

package manual

import "testing"

func TestRecoveringFromALostClusterWithAFile(t *testing.T) {
	d := open(t, "operations.md", "reference/backup.md", "reference/cluster.md")
	c := d.foundSecured()
	d.run("lacuna token create agents --role write --site ayr >agent.token; lacuna token create backups --role read >backup.token")
	early := d.agent("n1.ayr", "--token-file agent.token")
	inBackup := early.allSaved()
	d.run(d.quote("lacuna backup monday.backup") + " --token-file backup.token")
	imported := d.importTwoHours("imported", "i1", c.origin)
	answer := d.run(imported)
	c.crash(c.nodes...)
	c.wipe(c.nodes...)
	for v := inBackup + 1; v <= early.measured(); v++ {
		early.excused = append(early.excused, v) // only the lost cluster may have had it
	}
	early.measures(2)
	d.step("lacuna restore monday.backup --check")

	c.start(c.nodes...)
	c.ready()
	url := []string{"https://new:7700", c.nodes[0].URL}
	d.fails("lacuna restore monday.backup --with-tokens", "has no tokens")
	d.run("lacuna restore monday.backup")
	d.fails("lacuna query jobs", "vouch")
	d.run("lacuna token create agents --role write --site ayr >agent.token")
	d.importTwoHours("imported", "i1", c.origin)
	d.step("lacuna machines vouch --yes --url https://new:7700", url...)
	c.sound()
	d.saysAgain(imported, answer)
	early.allSaved()
}

func TestVouchingForDaysThatHadExpired(t *testing.T) {
	d := open(t, "operations.md", "reference/backup.md", "reference/cluster.md")
	c := d.found(3, "--retention", "5d")
	d.run("lacuna backup monday.backup")
	c.stop(c.nodes...)
	c.wipe(c.nodes...)
	c.start(c.nodes...)
	c.ready()
	d.run(d.quote("lacuna retention set") + " forever")
	d.run("lacuna restore monday.backup; lacuna machines vouch --yes")
	c.sound()
	question := d.importTwoHours("imported", "i1", newYear2020)
	d.fails(question, "vouch")
	d.step("lacuna machines vouch --from TIME --yes", "TIME", "2020-01-01")
	d.says(question, "3.5")
}

// saysAgain demands an earlier answer, but for the ids of its corrections: an import that is repeated has another.
func (d *desk) saysAgain(line, earlier string) {
	d.Helper()
	if got := d.run(line); varying.ReplaceAllString(got, "") != varying.ReplaceAllString(earlier, "") {
		d.Errorf("%s says\n%s\nand has said\n%s", line, got, earlier)
	}
}

package manual

import "testing"

func TestChangingTheRetention(t *testing.T) {
	c := open(t, "reference/retention.md", "operations.md").found(3)
	question := c.importTwoHours("imported", "i1", c.origin-50*day)
	c.says(c.quote("lacuna retention"), "90d")
	c.fails(c.quote("lacuna retention set 30d"), "--yes")
	c.says(question, "2 readings stored")
	c.step("lacuna retention set 30d --yes")
	c.fails(question, "oldest")
	c.step("lacuna retention set forever")
	c.fails(question, "oldest")
	c.sound()
}

func TestChangingASettingWithATicket(t *testing.T) {
	c := open(t, "reference/conventions.md").found(3)
	address := []string{"127.0.0.1:7700", c.nodes[0].flags["--listen"]}
	take := c.quote("ticket=$(curl -s 127.0.0.1:7700/v1/ticket | jq -r .ticket)", address...)
	change := c.quote(`curl "127.0.0.1:7700/v1/retention?ticket=$ticket" -d '{"retention": "400d"}'`, address...)
	c.says(take+"\n"+change+"\nlacuna retention", "400d")
	// To call a change off, set what you want, even if that is the present value.
	c.run("lacuna retention set 500d")
	c.says(take+"\nlacuna retention set 500d\n"+change, `"conflict"`)
	c.says("lacuna retention", "500d")
	c.sound()
}

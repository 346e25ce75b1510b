package manual

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

const (
	credentials = "lacuna-credentials"
	initLine    = "lacuna init --node n1,n2,n3 --host a1.example.org,a2.example.org,a3.example.org"
)

// handOut gives each node a copy of its node.pem, in a folder of its own.
func (c *cluster) handOut(from string) {
	for _, n := range c.nodes {
		n.flags["--credentials"] = c.path("etc-" + n.Name)
		c.run(fmt.Sprintf("mkdir -p %[1]s; cp %[2]s/nodes/%[3]s/node.pem %[1]s", n.flags["--credentials"], from, n.Name))
	}
}

// administer gives the desk's commands and clients a copy of ca.pem, and the admin token.
func (d *desk) administer(from string) {
	d.run("cp " + from + "/ca.pem ca.pem")
	d.env["LACUNA_CA"], d.env["LACUNA_TOKEN_FILE"] = d.path("ca.pem"), d.path(from+"/admin.token")
}

func (d *desk) foundSecured(flags ...string) *cluster {
	c := d.plan("real", 3, flags...)
	d.run(initLine)
	c.handOut(credentials)
	d.administer(credentials)
	c.begin()
	return c
}

// tokens lists the names of all tokens.
func (d *desk) tokens() []string {
	return strings.Fields(d.run("lacuna token list --format csv | tail -n +2 | cut -d, -f1"))
}

func TestSettingUpAcrossMachines(t *testing.T) {
	c := open(t, "operations.md").foundSecured()
	c.quote(initLine)
	c.says(c.quote("lacuna status"), "ready")
	c.run(c.quote("lacuna token create ayr-agents --role write --site ayr") + " >agents.token")
	c.run(c.quote("lacuna token create dashboards --role read") + " >dashboards.token")
	a := c.agent("n1.ayr", "--token-file agents.token")
	a.allSaved()
	c.run("lacuna query jobs --token-file dashboards.token")
	for _, n := range c.nodes {
		port := n.URL[strings.LastIndex(n.URL, ":")+1:]
		c.says(fmt.Sprintf(`curl -sSf --noproxy '*' --cacert ca.pem --resolve a2.example.org:%[1]s:127.0.0.1 `+
			`-H "Authorization: Bearer $(<dashboards.token)" https://a2.example.org:%[1]s/metrics`, port), "lacuna_ready 1")
	}
	c.sound()
}

func TestAddingAHostName(t *testing.T) {
	c := open(t, "reference/security.md").foundSecured()
	stop := c.traffic()
	c.run(c.quote("lacuna init") + " --host a4.example.org")
	c.handOut(credentials)
	for _, n := range c.nodes {
		for _, host := range []string{"a4", "a1"} {
			c.awaitSaying(fmt.Sprintf("curl -sSf --noproxy '*' --cacert ca.pem --connect-to ::%s https://%s.example.org/v1/ready", n.flags["--listen"], host), "")
		}
	}
	stop()
	c.sound()
}

func (c *cluster) replaceAdminToken() {
	c.run("rm " + credentials + "/admin.token")
	c.step("lacuna init")
	c.handOut(credentials)
	c.awaitSaying("lacuna token show", "admin") // nodes take a second to read the file
}

func TestReplacingALostAdminToken(t *testing.T) {
	c := open(t, "reference/security.md").foundSecured()
	old := c.tokens()[0]
	c.run("cp " + credentials + "/admin.token lost.token")
	c.replaceAdminToken()
	c.run("lacuna token revoke " + old)
	for _, n := range c.nodes {
		c.fails("lacuna status --token-file lost.token --url "+n.URL, "revoked")
	}
	c.sound()
	c.stop(c.nodes...)
	c.start(c.nodes...)
	c.sound()
	c.fails("lacuna status --token-file lost.token", "revoked")
}

func TestSecuringAClusterThatBeganOnLoopback(t *testing.T) {
	c := open(t, "reference/security.md").found(3)
	c.step(initLine)
	c.stop(c.nodes...)
	c.handOut(credentials)
	c.start(c.nodes...)
	c.administer(credentials)
	c.sound()
	c.fails("unset LACUNA_TOKEN_FILE; lacuna status", "needs a token")
}

// steal copies the credentials, and makes an admin token with them.
func (c *cluster) steal() {
	c.run("cp -a " + credentials + " stolen; lacuna token create thief --role admin >stolen/thief.token")
}

// thiefIsOut tries the stolen tokens, and has a node with a node.pem of the stolen CA try to join.
func (c *cluster) thiefIsOut() {
	c.Helper()
	for _, n := range c.nodes {
		for _, file := range []string{"admin", "thief"} {
			c.fails("lacuna token list --token-file stolen/"+file+".token --url "+n.URL, "token")
		}
	}
	c.run("lacuna init stolen --node n4")
	stranger := c.add("--credentials", c.path("stolen/nodes/n4"), "--peers", peers(c.nodes...))
	c.start(stranger)
	c.logs(stranger, "certificate", 1)
	c.crash(stranger)
	c.point()
	c.shares(48, 48, 48)
}

func TestRecoveringFromATheftWhileServing(t *testing.T) {
	c := open(t, "reference/security.md").foundSecured()
	c.steal()
	older := c.tokens()
	stop := c.traffic()
	for _, step := range []string{"add", "switch", "drop"} {
		c.step("lacuna init --change-ca " + step)
		if c.handOut(credentials); step != "switch" {
			c.administer(credentials)
		}
		c.awaitSaying("{ lacuna status 2>&1; } | { grep -o 'at the step [a-z]*' || true; } | uniq -c | xargs echo at",
			map[string]string{"add": "at 3 at the step add\n", "switch": "at 3 at the step switch\n", "drop": "at\n"}[step])
	}
	stop()
	c.quote("replace `admin.token` as if it were lost")
	c.replaceAdminToken()
	for _, name := range older {
		c.run("lacuna token revoke " + name)
	}
	c.sound()
	c.thiefIsOut()
}

func TestLockingAThiefOutAtOnce(t *testing.T) {
	c := open(t, "reference/security.md").foundSecured()
	c.steal()
	older := c.tokens()
	c.run(c.quote(initLine) + " fresh")
	c.stop(c.nodes...)
	c.handOut("fresh")
	c.start(c.nodes...)
	c.administer("fresh")
	for _, name := range older {
		c.run("lacuna token revoke " + name)
	}
	c.sound()
	c.thiefIsOut()
}

func TestRenewingAnAgentsToken(t *testing.T) {
	c := open(t, "reference/security.md").foundSecured()
	c.run(c.quote("lacuna token create ayr-agents --role write --site ayr,troon") + " >agent.token")
	a := c.agent("n1.ayr", "--token-file agent.token")
	a.allSaved()
	c.run("lacuna token revoke ayr-agents")
	a.measures(3)
	c.run(c.quote("lacuna token create ayr-agents --role write --site ayr,troon") + " >agent.token")
	a.allSaved()
}

func TestASiteRunsItselfAndIsSetRightAfterAMisuse(t *testing.T) {
	c := open(t, "reference/security.md").foundSecured()
	c.run(c.quote("lacuna token create ayr-agents --role write --site ayr,troon") + " >site.token")
	c.importTwoHours("running_jobs", "n1.ayr", c.origin)
	c.importTwoHours("running_jobs", "n2.ayr", c.origin-32*day)
	const question = "lacuna readings running_jobs --from now-40d --to now-2h --format csv --require-complete 2>/dev/null"
	c.fails(question, "")

	c.env["LACUNA_TOKEN_FILE"] = c.path("site.token")
	c.step("lacuna availability running_jobs --by machine")
	c.says(c.quote("lacuna holes running_jobs --from now-7d"), "n2.ayr")
	c.step("lacuna machines close n1.ayr --yes")
	c.step("lacuna machines retire --silent-for 30d --at last --yes")
	before := c.run(question)
	if rows := regexp.MustCompile(`(?m)^n[12]\.ayr,`).FindAllString(before, -1); len(rows) != 4 {
		t.Fatal("the site has these readings:\n", before)
	}

	c.run(fmt.Sprintf(`echo '{"machines": [{"name": "n2.ayr", "retracted": {"running_jobs": [{"from": 0, "to": %d}]}}]}' | lacuna machines apply -`, c.origin))
	c.administer(credentials)
	c.fails(question, "")
	c.run("lacuna token revoke ayr-agents")
	c.step(`echo '{"machines": [{"name": "n2.ayr", "take_back": ["running_jobs"]}]}' | lacuna machines apply - --backdate`)
	if after := c.run(question); after != before {
		t.Errorf("the readings were\n%s\nand are\n%s", before, after)
	}
	c.sound()
}

package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
)

type initCmd struct {
	Dir      string     `arg:"" optional:"" default:"lacuna-credentials" help:"Folder for the credentials (default: ${default}). What it holds already is kept."`
	Hosts    []string   `name:"host" placeholder:"HOST" help:"Names or IP addresses by which clients reach the nodes, such as *.archive.example.org. Run again to add more."`
	Nodes    []string   `name:"node" placeholder:"NAME" help:"Names of the nodes. Each gets a key of its own, which its removal revokes. Run again to add more. Without any, all nodes share one key."`
	ChangeCA *auth.Step `name:"change-ca" enum:"add,switch,drop" placeholder:"STEP" help:"Replace the CA while serving, in three steps: add, switch, drop. Hand out the files after each."`
}

// afterStep says what follows each step of a change of the CA.
var afterStep = map[auth.Step]string{
	auth.AddCA: "Give every node its node.pem, and every client ca.pem. " +
		"Only then run this with --change-ca switch.",
	auth.SwitchCA: "Give every node its node.pem. Only then run this with --change-ca drop.",
	auth.DropCA:   "Give every node its node.pem, and every client ca.pem. That ends the trust in the old CA.",
}

func (c *initCmd) Run(console *Console) error {
	if c.ChangeCA != nil {
		if err := auth.ChangeCA(c.Dir, *c.ChangeCA); err != nil {
			return err
		}
	}
	hosts, err := auth.Init(c.Dir, c.Hosts, c.Nodes...)
	if err != nil {
		return err
	}
	path := func(name string) string { return printable(filepath.Join(c.Dir, name)) }
	s := newSheet(console.Out, "", "file", "who needs it", "how")
	for _, node := range auth.Holders(c.Dir) {
		s.row(printable(filepath.Join(auth.FolderOf(c.Dir, node), auth.NodeFile)), cmp.Or(printable(node), "every node")+"; secret",
			"put it in a folder, and pass that to lacuna serve --credentials")
	}
	s.row(path(auth.CAFile), "every client", "--ca, or LACUNA_CA")
	s.row(path(auth.AdminTokenFile), "you; secret", "--token-file, or LACUNA_TOKEN_FILE")
	s.row(path(auth.CAKeyFile), "nobody else; secret", "keep it for running lacuna init again")
	if err := s.flush(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "\nClients may reach the nodes as %s. Add others with --host.\n", strings.Join(hosts, ", "))
	if err == nil && c.ChangeCA != nil {
		_, err = fmt.Fprintln(console.Out, afterStep[*c.ChangeCA])
	}
	return err
}

package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
)

type initCmd struct {
	Dir   string   `arg:"" optional:"" default:"lacuna-credentials" help:"Folder for the credentials (default: ${default}). What it holds already is kept."`
	Hosts []string `name:"host" placeholder:"HOST" help:"Names or IP addresses by which clients reach the nodes, such as *.archive.example.org. Run again to add more."`
}

func (c *initCmd) Run(console *Console) error {
	hosts, err := auth.Init(c.Dir, c.Hosts)
	if err != nil {
		return err
	}
	path := func(name string) string { return printable(filepath.Join(c.Dir, name)) }
	s := newSheet(console.Out, "", "file", "who needs it", "how")
	s.row(path(auth.NodeFile), "every node; secret", "put it in a folder, and pass that to lacuna serve --credentials")
	s.row(path(auth.CAFile), "every client", "--ca, or LACUNA_CA")
	s.row(path(auth.AdminTokenFile), "you; secret", "--token-file, or LACUNA_TOKEN_FILE")
	s.row(path(auth.CAKeyFile), "nobody else; secret", "keep it for running lacuna init again")
	if err := s.flush(); err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "\nClients may reach the nodes as %s. Add others with --host.\n", strings.Join(hosts, ", "))
	return err
}

package cli

import "github.com/lacuna-archive/lacuna/internal/feed/naming"

// Naming holds the flags with which the importer and the relay are told which names are one machine.
type Naming struct {
	MachineName []string `sep:"none" placeholder:"GIVEN=NAME" help:"Store the machine that is given as GIVEN under NAME, however the site's others are spelled. May be repeated."`
	Alike       string   `enum:",same,distinct" default:"" placeholder:"same|distinct" help:"Whether names that differ only in port, case or domain, such as wn1 and WN1.example.org, are one machine (default: stop)."`
}

func (n *Naming) told() (naming.Told, error) {
	names, err := naming.ParseNames(n.MachineName)
	return naming.Told{Names: names, Alike: n.Alike}, err
}

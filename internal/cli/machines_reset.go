package cli

import "github.com/lacuna-archive/lacuna/wire"

type machinesResetCmd struct {
	Names []string `arg:"" name:"machine" help:"Machines, by name."`
	Yes   bool     `help:"Make the change. Without this, it is only shown."`
	Connection
}

// Run refuses without asking a node, since an earlier program there would delete the machine's readings.
func (c *machinesResetCmd) Run() error { return wire.ErrNoReset }

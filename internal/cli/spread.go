package cli

import (
	"context"
	"fmt"
)

type spreadCmd struct {
	Region string `arg:"" help:"A value of the cell label, as lacuna status lists it."`
	Cells  int    `required:"" help:"How many cells are to share it."`
	Connection
}

func (c *spreadCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	if err := archive.SpreadRegion(ctx, c.Region, c.Cells); err != nil {
		return err
	}
	fmt.Fprintf(console.Err, "%s is given %s; lacuna status shows the moves.\n",
		printable(c.Region), plural(c.Cells, "cell"))
	return nil
}

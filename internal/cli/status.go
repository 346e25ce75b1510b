package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

type statusCmd struct {
	Shards bool `help:"List every shard, not only those that are short of a copy or moving. In CSV, list shards instead of nodes."`
	formatFlag
	Connection
}

func (c *statusCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	cluster, err := archive.Cluster(ctx)
	switch {
	case client.HasCode(err, client.CodeUnavailable):
		writeReadiness(ctx, console.Err, archive)
		return err
	case err != nil:
		return err
	case c.Format == formatJSON:
		return writeJSON(console.Out, cluster)
	case c.Format == formatCSV && c.Shards:
		return writeShards(console.Out, c.Format, cluster.Shards)
	}
	if err := writeNodes(console.Out, c.Format, cluster); err != nil || c.Format == formatCSV {
		return err
	}

	if len(cluster.Cells) > 0 {
		fmt.Fprintln(console.Out)
		if err := writeNodeCells(console.Out, cluster); err != nil {
			return err
		}
	}

	var listed []client.Shard
	var short, stopped int
	for _, shard := range cluster.Shards {
		if c.Shards || len(shard.Short) > 0 || shard.Move != nil {
			listed = append(listed, shard)
		}
		if len(shard.Short) > 0 {
			short++
		}
		if shard.Stopped {
			stopped++
		}
	}
	if len(listed) > 0 {
		fmt.Fprintln(console.Out)
		if err := writeShards(console.Out, c.Format, listed); err != nil {
			return err
		}
	}
	fmt.Fprintf(console.Out, "\n%s: ", plural(len(cluster.Shards), "shard"))
	if short == 0 {
		fmt.Fprintln(console.Out, "each has all its copies.")
	} else {
		fmt.Fprintf(console.Out, "%d SHORT of a copy, %d of them too short to serve.\n", short, stopped)
	}
	writeRetention(console.Out, cluster)
	writeConversion(console.Out, cluster)
	writeFeedNotes(ctx, console.Out, archive)
	return nil
}

// readinessPatience is how long a node may take to say whether it is ready.
const readinessPatience = 2 * time.Second

// writeReadiness tells what can be known without a quorum, when no node can check a token.
func writeReadiness(ctx context.Context, out io.Writer, archive *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, readinessPatience)
	defer cancel()
	for _, node := range archive.Readiness(ctx) {
		state := "is ready"
		if node.Trouble != nil {
			state = "is not ready: " + node.Trouble.Error()
		}
		fmt.Fprintf(out, "%s %s\n", node.URL, printable(state))
	}
}

func writeConversion(out io.Writer, cluster *client.Cluster) {
	var left []string
	for _, n := range cluster.Nodes {
		if n.Unconverted > 0 {
			left = append(left, fmt.Sprintf("%.1f MB on %s", float64(n.Unconverted)/1e6, printable(n.Name)))
		}
	}
	if len(left) > 0 {
		fmt.Fprintf(out, "Files of an earlier version slow questions until they are converted, and then take more room. Left: %s.\n",
			strings.Join(left, ", "))
	}
}

func writeNodes(out io.Writer, format string, cluster *client.Cluster) error {
	held, short := map[string]int64{}, map[string]int64{}
	for _, shard := range cluster.Shards {
		for _, name := range shard.Replicas {
			held[name]++
		}
		for _, name := range shard.Short {
			short[name]++
		}
	}
	s := newSheet(out, format, "node", "state", "zone", "shards", "serving", "disk", "reason", "version", "free", "days_left")
	for _, n := range cluster.Nodes {
		free := optional(n.Free, func(bytes int64) string { return cmp.Or(s.size(bytes), "0") })
		s.row(s.text(n.Name), s.text(n.State), s.text(n.Zone), itoa(held[n.Name]), itoa(held[n.Name]-short[n.Name]), s.size(n.Bytes),
			s.text(n.Reason), s.text(n.Version), free, optional(n.DaysLeft, itoa))
	}
	return s.flush()
}

func writeNodeCells(out io.Writer, cluster *client.Cluster) error {
	s := newSheet(out, "", "cell", "load", "shards", "machines", "nodes", printable(cluster.CellLabel))
	for _, cell := range cluster.Cells {
		s.row(strconv.Itoa(cell.ID), fmt.Sprintf("%d%%", cell.Load), strconv.Itoa(cell.Shards),
			strconv.Itoa(cell.Machines),
			s.text(strings.Join(cell.Nodes, " ")), s.text(strings.Join(cell.Regions, " ")))
	}
	return s.flush()
}

func writeShards(out io.Writer, format string, shards []client.Shard) error {
	s := newSheet(out, format, "shard", "replicas", "short", "move", "sites")
	for _, shard := range shards {
		sites := strings.Join(shard.Sites, " ")
		if n := len(shard.Sites); n > 4 && format != formatCSV {
			sites = fmt.Sprintf("%s and %d more", strings.Join(shard.Sites[:3], " "), n-3)
		}
		move := optional(shard.Move, func(m client.Move) string { return fmt.Sprintf("%s to %s: %.0f%%", m.From, m.To, 100*m.Progress) })
		s.row(strconv.Itoa(shard.ID), s.text(strings.Join(shard.Replicas, " ")), s.text(strings.Join(shard.Short, " ")), s.text(move), s.text(sites))
	}
	return s.flush()
}

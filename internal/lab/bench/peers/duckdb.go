package peers

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/lacuna-archive/lacuna/client"
)

// DuckDB is a duckdb command-line program, which is kept running and fed statements.
func DuckDB(program string) Peer {
	return Peer{Name: "duckdb", copies: 1, open: func(ctx context.Context, s setting) (store, error) {
		d := &duckDB{setting: s, cmd: s.command(ctx, program, "-batch", "-bail", "-noheader", "-list", "-separator", "\t", "archive.duckdb")}
		d.cmd.Dir, d.cmd.Stderr = s.dir, &d.complaints
		in, errIn := d.cmd.StdinPipe()
		out, errOut := d.cmd.StdoutPipe()
		if err := errors.Join(errIn, errOut, d.cmd.Start()); err != nil {
			return nil, err
		}
		d.in, d.out, d.wait = in, bufio.NewReader(out), sync.OnceValue(d.cmd.Wait)
		_, err := d.execute(ctx, fmt.Sprintf("SET threads = %d; SET checkpoint_threshold = '1GB'; ", s.cpus.Count())+
			"CREATE TABLE IF NOT EXISTS lacuna_raw (site INTEGER, machine INTEGER, epoch INTEGER, seq INTEGER, t BIGINT, v DOUBLE)")
		return d, err
	}}
}

type duckDB struct {
	setting
	cmd        *exec.Cmd
	wait       func() error
	complaints bytes.Buffer

	mu  sync.Mutex // held from a statement to the end of its output
	in  io.WriteCloser
	out *bufio.Reader
}

// execute runs statements. Any error ends the program, as does the context that started it.
func (d *duckDB) execute(_ context.Context, sql string) ([]byte, error) {
	const end = "end\n"
	d.mu.Lock()
	defer d.mu.Unlock()
	var output []byte
	_, err := io.WriteString(d.in, sql+";\n.print "+end)
	for err == nil {
		var line []byte
		if line, err = d.out.ReadSlice('\n'); string(line) == end {
			return output, nil
		}
		output = append(output, line...)
	}
	err = errors.Join(err, d.close())
	return nil, fmt.Errorf("%w: %.500s", err, d.complaints.String())
}

func (d *duckDB) write(ctx context.Context, w *client.Write) error {
	file, err := os.CreateTemp(d.dir, "*.csv")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(d.appendRows(make([]byte, 0, 40*w.Readings()), w, func(b []byte, r rawRow) []byte {
		for _, n := range [...]int64{int64(r.site), int64(r.machine), int64(r.epoch), int64(r.seq), r.t} {
			b = append(strconv.AppendInt(b, n, 10), ',')
		}
		return append(client.AppendFloat(b, r.v), '\n')
	}))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	_, err = d.execute(ctx, fmt.Sprintf("COPY lacuna_raw FROM '%s' (HEADER false, AUTO_DETECT false, BUFFER_SIZE 2000000, MAX_LINE_SIZE 1000)", filepath.Base(file.Name())))
	return err
}

func (d *duckDB) settle(ctx context.Context) error {
	_, err := d.execute(ctx, "CREATE TABLE lacuna_machine_hour AS "+machineHours+" ORDER BY machine, hour; "+
		"CREATE TABLE lacuna_site_hour AS "+siteHours+" ORDER BY site, hour; CHECKPOINT")
	return err
}

const duckDBGaps = `SELECT machine, t, seq - lag(seq) OVER (PARTITION BY machine, epoch ORDER BY seq) - 1 AS skipped
	FROM lacuna_raw WHERE t < %d QUALIFY skipped > 0`

func (d *duckDB) ask(ctx context.Context, q question) (reply, error) {
	return d.askSQL(ctx, q, duckDBGaps, d.execute)
}

func (d *duckDB) processes() []int { return []int{d.cmd.Process.Pid} }

func (d *duckDB) close() error {
	d.in.Close()
	return d.wait()
}

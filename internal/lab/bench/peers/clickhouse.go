package peers

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"html"
	"math"
	"net/http"
	"net/url"
	"os"

	"github.com/lacuna-archive/lacuna/client"
)

const clickHouseConfig = `<yandex>
<logger><level>warning</level><console>1</console></logger>
<listen_host>127.0.0.1</listen_host><http_port>%d</http_port>
<path>%s/</path><mark_cache_size>5368709120</mark_cache_size>
<profiles><default><max_threads>%d</max_threads></default></profiles>
<users><default><password/><networks><ip>127.0.0.1</ip></networks><profile>default</profile><quota>default</quota></default></users>
<quotas><default/></quotas>
</yandex>`

// ClickHouse is a clickhouse-server program, or the HTTP address of a server
// that has none of the benchmark's tables yet.
func ClickHouse(target string) Peer {
	return Peer{Name: "clickhouse", copies: copiesOf(target), open: func(ctx context.Context, s setting) (store, error) {
		c := &clickHouse{setting: s, base: target}
		if !IsAddress(target) {
			c.base = "http://" + s.address.String()
			config := s.dir + ".xml"
			if err := os.WriteFile(config, fmt.Appendf(nil, clickHouseConfig, s.address.Port, html.EscapeString(s.dir), s.cpus.Count()), 0o600); err != nil {
				return nil, err
			}
			if err := c.start(ctx, s, c.base+"/ping", target, "--config-file="+config); err != nil {
				return nil, err
			}
		}
		_, err := c.execute(ctx, "CREATE TABLE IF NOT EXISTS lacuna_raw (site UInt32, machine UInt32, epoch UInt32, seq UInt32, t Int64, v Float64) "+
			"ENGINE = MergeTree PARTITION BY intDiv(t, 86400000) ORDER BY (site, machine, t) "+
			"SETTINGS old_parts_lifetime = 1, parts_to_delay_insert = 5000, parts_to_throw_insert = 10000")
		if err != nil {
			return nil, errors.Join(err, c.close())
		}
		return c, nil
	}}
}

type clickHouse struct {
	setting
	servers
	base string
}

func (c *clickHouse) execute(ctx context.Context, sql string) ([]byte, error) {
	return fetch(ctx, http.MethodPost, c.base, nil, []byte(sql))
}

func (c *clickHouse) write(ctx context.Context, w *client.Write) error {
	le := binary.LittleEndian
	body := c.appendRows(make([]byte, 0, 32*w.Readings()), w, func(b []byte, r rawRow) []byte {
		b = le.AppendUint32(le.AppendUint32(le.AppendUint32(le.AppendUint32(b, r.site), r.machine), r.epoch), r.seq)
		return le.AppendUint64(le.AppendUint64(b, uint64(r.t)), math.Float64bits(r.v))
	})
	_, err := fetch(ctx, http.MethodPost, c.base+"?query="+url.QueryEscape("INSERT INTO lacuna_raw FORMAT RowBinary"), nil, body)
	return err
}

func (c *clickHouse) settle(ctx context.Context) error {
	for _, sql := range []string{
		"CREATE TABLE lacuna_machine_hour ENGINE = MergeTree ORDER BY (machine, hour) AS " + machineHours,
		"CREATE TABLE lacuna_site_hour ENGINE = MergeTree ORDER BY (site, hour) AS " + siteHours,
	} {
		if _, err := c.execute(ctx, sql); err != nil {
			return err
		}
	}
	return c.quiet(ctx)
}

// Old versions have no window functions. A reading's number and its time rise together, so each is sorted alone.
const clickHouseGaps = `SELECT machine, gap.1, gap.2 - 1 FROM (
	SELECT machine, arrayFilter(g -> g.2 > 1, arrayMap((t, d) -> (t, d), arraySort(groupArray(t)), arrayDifference(arraySort(groupArray(seq))))) AS gaps
	FROM lacuna_raw WHERE t < %d GROUP BY machine, epoch) ARRAY JOIN gaps AS gap`

func (c *clickHouse) ask(ctx context.Context, q question) (reply, error) {
	return c.askSQL(ctx, q, clickHouseGaps, c.execute)
}

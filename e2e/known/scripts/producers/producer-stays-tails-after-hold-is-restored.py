"""A program samples 8 every 3 s. Its hold becomes 1 s, and then 3 s again. Right: later totals are complete. CONTROL=1: the hold stays."""
from lib import *

program = build("""package main
import ("context"; "log"; "os"; "github.com/lacuna-archive/lacuna/client")
func must[T any](v T, err error) T { if err != nil { log.Fatal(err) }; return v }
func main() {
	ctx, n1 := context.Background(), client.Machine{Name: "n1", Streams: map[string]client.Stream{"jobs": {Period: 3 * client.Second}}}
	producer := must(client.New(client.Config{URLs: os.Args[1:]})).NewProducer(client.ProducerConfig{})
	log.Fatal(must(producer.Declare(ctx, n1))["jobs"].Sample(ctx, func(context.Context) (float64, error) { return 8, nil }))
}""")
c = Cluster()
c.must("/v1/machines", {"machines": [{"name": "n1", "site": SITE, "streams": {"jobs": {"period": "3s", "hold": "3s", "min": 0, "max": 8}}}]})
spawn([program, "http://127.0.0.1:%d" % c.ports[0]], "program")
need(c.reaches("jobs", now()), "nothing stored")
for hold in ("3s" if CONTROL else "1s"), "3s":
    c.do("machines", "change", "n1", "--period", "1s", "--hold", hold, "--yes")
    need(c.reaches("jobs", now() + 12000, seconds=50), "nothing stored under a hold of " + hold)
t = floor(now(), 3000)
need(c.reaches("jobs", t + 6000), "nothing stored at last")
a = c.ask("jobs", t, t + 6000)
finish(a.complete and a.holds(8), "a complete 8", a)

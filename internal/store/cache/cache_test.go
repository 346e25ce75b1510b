package cache

import "testing"

type sized int

func (s sized) Bytes() int { return int(s) - entryBytes }

// put adds entries of 1,000 bytes, and uses each often.
func put(c *Cache, kind Kind, n uint64) {
	for i := range n {
		c.Put(Key{Kind: kind, A: i}, sized(1000))
		for range 5 * kind {
			c.Get(Key{Kind: kind, A: i})
		}
	}
	for _, entries := range c.entries {
		entries.CleanUp()
	}
	c.fitPages()
}

func TestPagesHaveWhatTotalsLeave(t *testing.T) {
	c := New(1_000_000, nil)
	expect := func(totals, pages int64) {
		t.Helper()
		if c.used(Totals) != totals || c.used(Page) != pages {
			t.Fatalf("totals hold %d and pages %d; want %d and %d", c.used(Totals), c.used(Page), totals, pages)
		}
	}
	put(c, Page, 3000)
	expect(0, 1_000_000)
	put(c, Totals, 300)
	put(c, Page, 3000)
	expect(300_000, 700_000)
	put(c, Totals, 3000)
	expect(500_000, 500_000)
	c.Resize(200_000)
	expect(100_000, 100_000)
}

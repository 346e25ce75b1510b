package waittest

import "github.com/lacuna-archive/lacuna/model/scrape"

// The codec of lists makes its channels at its first use. They must belong to no bubble.
func init() {
	list, _ := scrape.NewList([]scrape.Series{"any"}) // one series is always in order
	_, _ = list.Series()                              // it has just been packed
}

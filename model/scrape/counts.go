package scrape

// Counts returns as how many series a long one counts, since a day's series are in memory while its files are merged.
func (s Series) Counts() int { return 1 + len(s)/256 }

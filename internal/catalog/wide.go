package catalog

// IsWide tells whether machines of several sites match, and over so many. It costs a fraction of [Catalog.Select].
func (s *Catalog) IsWide(matchers Matchers, few int) bool {
	machines, site, several := 0, "", false
	s.matchWhile(matchers, func(*Slice) bool { return !several || machines <= few }, func(slice *Slice, matched members) {
		several = several || machines > 0 && slice.Site != site
		machines, site = machines+matched.count(), slice.Site
	})
	return several && machines > few
}

package level

// addPages adds the readings of plain sources to the curves of a sum, in a day that has files of an older format. Those have
// no chains, so the store sums whole rows of sources. It counts nothing.
func (d *day) addPages() error {
	took(ByPages)
	groups := make([]int, len(d.shareOf))
	for column, share := range d.shareOf {
		groups[column] = int(share)
	}
	d.pages.ResetSums(d.Span, d.period, groups, len(d.shares))
	if err := d.Reader.AddSlots(&d.pages, d.first, d.first+len(groups)); err != nil {
		return err
	}
	for i := range d.builders {
		sums := &d.pages.Sums[i]
		d.builders[i].slots(d.period).column(sure).AddSums(0, sums, 0, len(sums.Units))
	}
	return nil
}

package term

// Names writes the names of fields in text or CSV, one to a row.
func (p *Printer) Names(names []string) error {
	if p.Format == CSV {
		p.csvHeader([]string{"field"})
	}
	for _, name := range names {
		var err error
		if p.Format == CSV {
			err = p.csvRow([]string{name})
		} else {
			err = p.write(Safe(name) + "\n")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package report

import (
	"bytes"
	"embed"
	"html/template"
)

//go:embed page.html page.css
var templateFiles embed.FS

// lagSection is one lag figure with its plot.
type lagSection struct {
	Definition    string
	Chart         *chart
	Distributions ByType
}

func (r *Report) listLagSections() []lagSection {
	newSection := func(title, definition string, distributions ByType, isSigned bool) lagSection {
		return lagSection{definition, plotDistributions(title, distributions, isSigned), distributions}
	}
	return []lagSection{
		newSection("Excess lag", "Quorum lag minus that of a zero-latency scheduler with the same clocks.", r.ExcessLagMS, false),
		newSection("Excess lag, undisturbed", "The same among operators that no fault, restart or refetch can delay.", r.UndisturbedExcessLagMS, false),
		newSection("Quorum lag", "When the third operator's subscriber holds the duty, minus the ideal instant.", r.QuorumLagMS, true),
		newSection("Absolute quorum lag", "The distance between the quorum and the ideal instant.", r.AbsoluteQuorumLagMS, false),
		newSection("Spread inside a cluster", "From the first to the last operator that fired a duty.", r.OperatorSpreadMS, false),
	}
}

func (r *Report) renderHTML() ([]byte, error) {
	page, err := template.New("page.html").Funcs(template.FuncMap{
		"formatNumber": formatNumber, "formatCount": formatCount, "sumCounts": sumCounts,
		"listVerdicts": r.listVerdicts, "listLagSections": r.listLagSections,
		"plotFirings": r.plotFirings, "plotFaults": r.plotFaults, "plotOutcomes": r.plotOutcomes,
		"plotSlotLags": r.plotSlotLags, "plotSeries": r.plotSeries,
	}).ParseFS(templateFiles, "page.*")
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = page.Execute(&output, r)
	return output.Bytes(), err
}

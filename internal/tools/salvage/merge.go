package salvage

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// merger is one pass over the selected copies.
type merger struct {
	*salvageRun
	input, sorted *sorter
	corrections   *correctionWriter
	differences   differences
	assumptions   assumptions
	report        Report
	// spans are the groups of the result, by kind and slot.
	spans []schema.GroupSpan
	// skus outlives the slots, because the orders of every slot change them.
	skus map[string]*ledger
	// activeHolds are the kept holds without an end.
	activeHolds   []activeHold
	unprovenSales []unprovenSale
	// streams has what each participant's dump says about each order group.
	streams map[*groupCopy][]*stream
	// creations are those that some copy has prepared.
	creations map[creationID]*creation
	// restoredLosses are those of the backup that the cluster was restored from.
	restoredLosses []schema.AcceptedLoss
	// chargeRanges is what this pass finds. The two flags mean that it could change a result.
	chargeRanges                              chargeRanges
	hasInferredPayment, hasExplainedShortfall bool
	// nextAttempt is for compensating records. Its term follows that of every attempt in any source.
	nextAttempt schema.AttemptID
	now         time.Time
	buffer      []byte
}

// mergeCopies returns a nil report, without an error, if it must be repeated with what it has found.
func (r *salvageRun) mergeCopies(ctx context.Context, correctionsPath string) (report *Report, err error) {
	m := &merger{salvageRun: r, differences: differences{}, chargeRanges: chargeRanges{}, skus: map[string]*ledger{}, now: time.Now()}
	m.assumptions.keylessCopies = map[*groupCopy]bool{}
	m.spans = slices.SortedFunc(slices.Values(r.reference.listSpans()), func(a, b schema.GroupSpan) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.FirstSlot, b.FirstSlot))
	})
	m.nextAttempt.Sequence = schema.MinSequence + rand.Uint64N(schema.MaxFirstSequence-schema.MinSequence)
	for _, s := range r.sources {
		m.nextAttempt.Term = max(m.nextAttempt.Term, s.manifest.MaxTerm+1)
	}
	for _, field := range []**sorter{&m.input, &m.sorted} {
		if *field, err = newSorter(r.OutputDirectory, cmp.Or(r.sortBufferSize, defaultSortBufferSize)); err != nil {
			return nil, err
		}
		defer (*field).close()
	}
	if m.corrections, err = newCorrectionWriter(correctionsPath); err != nil {
		return nil, err
	}
	defer m.corrections.file.Close()
	m.describeSources()
	m.indexStreams()
	m.indexCreations()
	if err := m.sortInput(ctx); err != nil {
		return nil, err
	}
	if err := m.visitSlots(ctx, (*slotMerge).reconcile); err != nil {
		return nil, err
	}
	if needsRepeat, err := m.differences.resolveConflicts(); needsRepeat || err != nil {
		return nil, err
	}
	if r.knownChargeRanges == nil && (m.hasInferredPayment && m.chargeRanges.hasLoss() || m.hasExplainedShortfall) {
		r.knownChargeRanges, r.isOrderKnownLost = m.chargeRanges, m.corrections.counts[ChargeVoided] > 0
		return nil, nil
	}
	if err := m.checkAssumptions(); err != nil {
		return nil, err
	}
	m.releaseUncoveredHolds()
	if m.findOversoldAttempts() {
		return nil, nil
	}
	m.finishSKUs()
	if err := m.corrections.flush(); err != nil {
		return nil, err
	}
	if m.report.Point, err = m.writeBackup(ctx); err != nil {
		return nil, err
	}
	m.report.ClusterID, m.report.MissingNodes = r.reference.manifest.ClusterID, r.missingNodes
	m.report.CorrectionCounts, m.report.CorrectionsPath = m.corrections.counts, correctionsPath
	return new(m.report), nil
}

// describeSources reports what the sources are known to lack.
func (m *merger) describeSources() {
	add := func(kind Kind, format string, arguments ...any) {
		m.corrections.add(kind, Correction{}, format, arguments...)
	}
	for _, s := range m.sources {
		for _, c := range s.copies {
			if c.replica != nil {
				for _, damage := range c.replica.Damage {
					add(DamagedSource, "%s in %s: %s", c.span.Name, s.name, damage)
				}
			}
		}
	}
	hasAncestor := slices.ContainsFunc(m.sources, func(s *source) bool { return s.isAncestor })
	m.report.Sources = map[string][]string{}
	for _, span := range m.spans {
		for _, c := range m.copies {
			if c.overlaps(&groupCopy{span: span}) && !c.isRejected && !slices.Contains(m.report.Sources[span.Name], c.source.name) {
				m.report.Sources[span.Name] = append(m.report.Sources[span.Name], c.source.name)
			}
		}
		if len(m.report.Sources[span.Name]) == 0 {
			add(MissingGroup, "no source has a copy of %s", span.Name)
		}
	}
	var losses []schema.AcceptedLoss
	for _, c := range m.copies {
		losses = append(losses, c.source.losses...)
		if c.isRejected {
			add(RejectedHistory, "the records that only %s has of %s are left out", c.source.name, c.span.Name)
		}
		if c.replica == nil {
			continue
		}
		losses = append(losses, c.replica.Losses...)
		if m.restoredTerm > 0 && !hasAncestor && (c.replica.RestoredTerm == 0 || c.replica.IsRestoring) {
			add(MissingRestore, "%s in %s lacks some or all of the backup that the cluster was restored from; add that backup with --from", c.span.Name, c.source.name)
		}
	}
	for i, loss := range losses {
		if !slices.Contains(losses[:i], loss) {
			add(AcceptedLoss, "trust-disk continued %s with %d and %s with %d of their shared commits; a manual correction of that loss now counts twice",
				loss.Coordinator.Name, loss.CoordinatorCount, loss.Participant.Name, loss.ParticipantCount)
		}
	}
}

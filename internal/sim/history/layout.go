package history

// recordKind is a record type's number in the file format.
type recordKind uint8

const (
	kindEvent recordKind = iota
	kindStoreRead
	kindStored
	kindQuery
	kindProcess
	kindFault
	kindResources
	kindUpstreamRequests
	kindLateness
	kindClockOffset
	kindNotice
	kindSubscription
	kindCount
)

func (*Event) getKind() recordKind            { return kindEvent }
func (*StoreRead) getKind() recordKind        { return kindStoreRead }
func (*Stored) getKind() recordKind           { return kindStored }
func (*Query) getKind() recordKind            { return kindQuery }
func (*Process) getKind() recordKind          { return kindProcess }
func (*Fault) getKind() recordKind            { return kindFault }
func (*Resources) getKind() recordKind        { return kindResources }
func (*UpstreamRequests) getKind() recordKind { return kindUpstreamRequests }
func (*Lateness) getKind() recordKind         { return kindLateness }
func (*ClockOffset) getKind() recordKind      { return kindClockOffset }
func (*Notice) getKind() recordKind           { return kindNotice }
func (*Subscription) getKind() recordKind     { return kindSubscription }

// newRecords returns one empty record of each kind, indexed by kind.
func newRecords() [kindCount]Record {
	return [...]Record{
		&Event{}, &StoreRead{}, &Stored{}, &Query{}, &Process{}, &Fault{}, &Resources{}, &UpstreamRequests{}, &Lateness{}, &ClockOffset{},
		&Notice{}, &Subscription{},
	}
}

func (o *Outcome) transcodeFields(c *codec) {
	transcodeDelta(c, &o.Slot)
	transcodeInteger(c, &o.Type, 0)
	transcodeString(c, &o.Status)
	transcodeString(c, &o.Reason)
	c.transcodeFlag(&o.Voided)
	c.transcodeRoot(&o.DependentRoot)
	c.transcodeValidators(&o.Validators)
	transcodeInteger(c, &o.Digest, 0)
	c.transcodeTime(&o.NodeFiredAt)
}

func (e *Event) transcodeFields(c *codec) {
	transcodeDelta(c, &e.Subscriber)
	c.transcodeTime(&e.ReceivedAt)
	transcodeString(c, &e.Kind)
	c.transcodeFlag(&e.Late)
	c.transcodeFlag(&e.Verified)
	e.Outcome.transcodeFields(c)
	transcodeInteger(c, &e.ID.Slot, e.Slot)
	transcodeInteger(c, &e.ID.Incarnation, c.incarnations[e.Subscriber])
	c.incarnations[e.Subscriber] = e.ID.Incarnation
	transcodeInteger(c, &e.ID.Sequence, 0)
}

func (r *StoreRead) transcodeFields(c *codec) {
	transcodeDelta(c, &r.Operator)
	c.transcodeTime(&r.ReadAt)
	transcodeDelta(c, &r.FirstSlot)
}

func (s *Stored) transcodeFields(c *codec) {
	transcodeDelta(c, &s.Operator)
	c.transcodeTime(&s.ReadAt)
	s.Outcome.transcodeFields(c)
}

func (q *Query) transcodeFields(c *codec) {
	transcodeInteger(c, &q.Operator, 0)
	transcodeInteger(c, &q.Type, 0)
	transcodeDelta(c, &q.Slot)
	transcodeInteger(c, &q.Validator, 0)
	c.transcodeFlag(&q.IsClusterQuery)
	c.transcodeTime(&q.ScheduledAt)
	c.transcodeDuration(&q.SentAt, q.ScheduledAt)
	c.transcodeDuration(&q.ReceivedAt, q.SentAt)
	transcodeString(c, &q.Error)
	transcodeString(c, &q.Status)
	transcodeString(c, &q.Reason)
	c.transcodeRoot(&q.DependentRoot)
	transcodeInteger(c, &q.Digest, 0)
}

func (p *Process) transcodeFields(c *codec) {
	transcodeDelta(c, &p.Operator)
	c.transcodeTime(&p.At)
	transcodeString(c, &p.Action)
	transcodeInteger(c, &p.ExitCode, 0)
}

func (f *Fault) transcodeFields(c *codec) {
	transcodeDelta(c, &f.Index)
	transcodeDelta(c, &f.Target)
	c.transcodeTime(&f.At)
	c.transcodeFlag(&f.IsEnd)
}

func (r *Resources) transcodeFields(c *codec) {
	transcodeDelta(c, &r.Operator)
	c.transcodeTime(&r.At)
	c.transcodeTime(&r.CPUTime)
	for _, value := range [...]*int64{&r.RSSBytes, &r.PeakRSSBytes, &r.DiskBytes, &r.GoroutineCount, &r.FileDescriptorCount} {
		transcodeInteger(c, value, 0)
	}
}

func (u *UpstreamRequests) transcodeFields(c *codec) {
	transcodeDelta(c, &u.Upstream)
	c.transcodeTime(&u.At)
	transcodeInteger(c, &u.RequestCount, 0)
	transcodeInteger(c, &u.RejectedCount, 0)
}

func (l *Lateness) transcodeFields(c *codec) {
	c.transcodeTime(&l.At)
	c.transcodeDuration(&l.Delay, 0)
}

func (o *ClockOffset) transcodeFields(c *codec) {
	c.transcodeTime(&o.At)
	c.transcodeDuration(&o.Offset, 0)
	c.transcodeDuration(&o.Uncertainty, 0)
}

func (n *Notice) transcodeFields(c *codec) {
	transcodeDelta(c, &n.Operator)
	transcodeDelta(c, &n.Upstream)
	c.transcodeTime(&n.ReceivedAt)
	transcodeDelta(c, &n.Boundary)
	c.transcodeRoot(&n.Root)
	c.transcodeFlag(&n.IsEvent)
}

func (s *Subscription) transcodeFields(c *codec) {
	transcodeDelta(c, &s.Subscriber)
	transcodeDelta(c, &s.FirstSlot)
	transcodeDelta(c, &s.LastSlot)
}

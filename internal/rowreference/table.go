// Package rowreference keeps an event stream from sending the rows of an upcoming notice again. A later event with the
// same rows, or with a part of them, refers to the notice by its number in the stream. So the fired event of 30,000
// duties has 500 bytes instead of 9 MB. See journal/gateway-votes.md.
//
// Each end of a connection has a Table, and passes every event to it in the order of the stream. The server refers to
// a notice only after it has compared the content. So no reorg, reload or restart invalidates a reference, and the
// client's event is the one that it would have decoded.
package rowreference

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"bifrost.internal/dutyd/duty"
)

// RequestHeader asks with the value "true" for references, and for the events of duty.EventDecoder.DecodeContinuation. A
// server that does not know it sends whole events.
const RequestHeader = "Dutyd-Compact-Events"

// memberKey cannot occur in a JSON string, because its quotes are unescaped.
const memberKey = `,"rows_of_notice":`

// Table holds the last upcoming notice of each type. Its zero value is that of a new connection.
type Table struct {
	noticeCount uint64
	notices     [duty.TypeCount]noticeRows
}

type noticeRows struct {
	// number counts the stream's upcoming notices from 1.
	number      uint64
	validators  []duty.ValidatorIndex
	clusterKeys []duty.ClusterKey
	definitions []duty.Definition
}

func (t *Table) addNotice(event *duty.Event) {
	if event.Kind == duty.UpcomingNotice {
		t.noticeCount++
		t.notices[event.Type] = noticeRows{t.noticeCount, event.Validators, event.ClusterKeys, event.Definitions}
	}
}

// RemoveRows returns the number of a notice that has all of the event's rows, or 0. It then removes them from event,
// except the validators of a proper subset. It retains the slices of an upcoming notice.
func (t *Table) RemoveRows(event *duty.Event) (noticeNumber uint64) {
	index := slices.IndexFunc(t.notices[:], func(notice noticeRows) bool { return notice.hasRows(event) })
	if index < 0 {
		t.addNotice(event)
		return 0
	}
	notice := t.notices[index]
	isSubset := len(event.Validators) < len(notice.validators)
	if !isSubset {
		notice.setRows(event) // Two entries then share one copy.
	}
	t.addNotice(event)
	event.ClusterKeys = nil
	event.Definitions = nil
	if !isSubset {
		event.Validators = nil
	}
	return notice.number
}

// hasRows is false for an event without definitions, to which RestoreRows would add them.
func (n *noticeRows) hasRows(event *duty.Event) bool {
	hasClusterKeys := len(event.ClusterKeys) > 0
	if len(event.Definitions) == 0 || !n.hasDefinitions() || hasClusterKeys != (len(n.clusterKeys) > 0) {
		return false
	}
	return n.visitRows(event.Validators, func(eventIndex, noticeIndex int) bool {
		hasSameCluster := !hasClusterKeys || event.ClusterKeys[eventIndex] == n.clusterKeys[noticeIndex]
		return hasSameCluster && event.Definitions[eventIndex].Equal(&n.definitions[noticeIndex])
	})
}

// visitRows finds each of the sorted validators. It returns false at one that the notice lacks, or if visit does.
func (n *noticeRows) visitRows(validators []duty.ValidatorIndex, visit func(index, noticeIndex int) bool) bool {
	noticeIndex := 0
	for index, validator := range validators {
		for noticeIndex < len(n.validators) && n.validators[noticeIndex] < validator {
			noticeIndex++
		}
		if noticeIndex == len(n.validators) || n.validators[noticeIndex] != validator || !visit(index, noticeIndex) {
			return false
		}
		noticeIndex++
	}
	return true
}

func (n *noticeRows) setRows(event *duty.Event) {
	event.Validators = n.validators
	event.ClusterKeys = n.clusterKeys
	event.Definitions = n.definitions
}

// AppendMember appends the reference to an open JSON object, unless noticeNumber is 0.
func AppendMember(buffer []byte, noticeNumber uint64) []byte {
	if noticeNumber == 0 {
		return buffer
	}
	return strconv.AppendUint(append(buffer, memberKey...), noticeNumber, 10)
}

// RestoreRows is the inverse of RemoveRows and AppendMember, for the event that data has been decoded to.
func (t *Table) RestoreRows(data []byte, event *duty.Event) (err error) {
	if len(event.Definitions) == 0 && t.noticeCount > 0 { // The search takes 2 ms in an event of a replay.
		if _, value, hasReference := bytes.Cut(data, []byte(memberKey)); hasReference {
			err = t.resolveReference(value[:max(bytes.IndexAny(value, ",}"), 0)], event)
		}
	}
	t.addNotice(event)
	return err
}

func (t *Table) resolveReference(value []byte, event *duty.Event) error {
	number, _ := strconv.ParseUint(string(value), 10, 64)
	index := slices.IndexFunc(t.notices[:], func(notice noticeRows) bool { return notice.number == number })
	if index < 0 || !t.notices[index].hasDefinitions() {
		return fmt.Errorf("rows_of_notice is %.40q, expected the number of a type's last upcoming notice", value)
	}
	notice := &t.notices[index]
	if len(event.Validators) == 0 {
		notice.setRows(event)
		return nil
	}
	event.Definitions = make([]duty.Definition, len(event.Validators))
	if len(notice.clusterKeys) > 0 {
		event.ClusterKeys = make([]duty.ClusterKey, len(event.Validators))
	}
	isSubset := notice.visitRows(event.Validators, func(eventIndex, noticeIndex int) bool {
		event.Definitions[eventIndex] = notice.definitions[noticeIndex]
		if len(notice.clusterKeys) > 0 {
			event.ClusterKeys[eventIndex] = notice.clusterKeys[noticeIndex]
		}
		return true
	})
	if !isSubset {
		return fmt.Errorf("the event has a validator that upcoming notice %d lacks", number)
	}
	return nil
}

// hasDefinitions reports whether the notice has rows, and parallel slices.
func (n *noticeRows) hasDefinitions() bool {
	rowCount := len(n.validators)
	return rowCount > 0 && len(n.definitions) == rowCount && (len(n.clusterKeys) == 0 || len(n.clusterKeys) == rowCount)
}

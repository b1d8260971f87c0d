package beaconapi

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/beaconhttp"
)

const (
	// settingRetentionEpochs is how long a beacon node keeps a fee recipient: the request's epoch and two more.
	settingRetentionEpochs = 3
	maxSettingBytes        = 256 << 20

	preparationResource  = "validator/prepare_beacon_proposer"
	registrationResource = "validator/register_validator"
)

// feeResources holds the resources that set a block's fee recipient, before and from Gloas.
var feeResources = []string{preparationResource, "validator/proposer_preferences"}

// settingLog holds the recent calls of classSetting in the order of their arrival, and knows which upstream has each.
// It is safe for concurrent use.
type settingLog struct {
	mutex        sync.Mutex
	entries      []*setting
	lastSequence uint64
	// byteCounts has the size of each owner's entries, and totalBytes their sum.
	byteCounts map[settingOwner]int
	totalBytes int
	hasWorker  bool
}

// setting is one entry of a settingLog. call, resource, targets and sequence are immutable.
type setting struct {
	call      *call
	resource  string
	targets   settingTargets
	sequence  uint64
	owner     settingOwner
	expiresAt time.Time
	// isAccepted is true once an upstream has accepted the setting, or an equal one that it replaces. It also is for a
	// queued one, whose client does not learn of a failure.
	isAccepted bool
	// changeSequence is the sequence of the first of the equal entries that it replaces, if no entry between them has
	// changed its fee recipients. Otherwise it is sequence.
	changeSequence uint64
	// generations has the disconnect count under which an upstream has taken the setting.
	generations map[*beaconhttp.Client]uint64
	// attemptCounts counts the attempts in progress.
	attemptCounts map[*beaconhttp.Client]int
	// overriddenClients has those at which an earlier entry can have overridden an attempt that is still in progress.
	overriddenClients []*beaconhttp.Client
}

type settingOwner struct {
	tenant   any
	resource string
}

type settingFilter func(*setting, *beaconhttp.Client) bool

// isMissing reports whether an upstream has accepted s, but client has not since its last disconnect.
func isMissing(s *setting, client *beaconhttp.Client) bool {
	generation, hasTaken := s.generations[client]
	return s.isAccepted && (!hasTaken || generation != client.GetDisconnectCount())
}

func isOverdue(s *setting, client *beaconhttp.Client) bool {
	return isMissing(s, client) && s.attemptCounts[client] == 0
}

func (s *setting) getSize() int { return max(cap(s.call.body), firstBufferBytes) }

// changesFeeRecipient reports whether s has changed a fee recipient since earlier. It compares the sequences first, so
// that a client's periodic requests cost no comparison of their targets.
func changesFeeRecipient(s, earlier *setting) bool {
	return s.changeSequence > earlier.sequence && s.resource == preparationResource && s.canOverride(earlier)
}

func (s *setting) canOverride(other *setting) bool {
	return s.resource == other.resource && !s.targets.isEmpty() && other.targets.overlaps(s.targets)
}

// addSetting replaces an equal entry, and counts an attempt for each candidate. After needsWorker, the caller must call
// removeExpired until that returns false.
func (l *settingLog) addSetting(
	c *call, targets settingTargets, retention time.Duration, candidates []candidate,
) (_ *setting, needsWorker bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	entry := &setting{
		call: c, resource: c.getResource(), targets: targets, sequence: l.lastSequence, changeSequence: l.lastSequence,
		owner: settingOwner{c.origin.flow.Tenant, c.getResource()}, expiresAt: time.Now().Add(retention),
		generations: map[*beaconhttp.Client]uint64{}, attemptCounts: map[*beaconhttp.Client]int{},
	}
	for _, candidate := range candidates {
		entry.attemptCounts[candidate.Client] = 1
	}
	var repeated *setting
	l.removeEntries(func(earlier *setting) bool {
		isEqual := earlier.call.path == c.path && bytes.Equal(earlier.call.body, c.body)
		if isEqual && earlier.isAccepted {
			entry.isAccepted = true
			repeated, entry.changeSequence = earlier, earlier.changeSequence
			entry.generations = maps.Clone(earlier.generations)
		} else if repeated != nil && changesFeeRecipient(earlier, repeated) {
			repeated, entry.changeSequence = nil, entry.sequence
			clear(entry.generations)
		}
		return isEqual
	})
	if c.origin.isQueued { // Every upstream gets it, even one that has taken an equal entry.
		entry.isAccepted = true
		clear(entry.generations)
	}
	l.entries = append(l.entries, entry)
	l.byteCounts[entry.owner] += entry.getSize()
	l.totalBytes += entry.getSize()
	for l.totalBytes > maxSettingBytes {
		l.evictEntry()
	}
	needsWorker = !l.hasWorker
	l.hasWorker = true
	return entry, needsWorker
}

// evictEntry removes the oldest entry of the largest owner, so that no tenant can displace another's fee recipients.
func (l *settingLog) evictEntry() {
	largest := slices.MaxFunc(slices.Collect(maps.Keys(l.byteCounts)), func(a, b settingOwner) int {
		return l.byteCounts[a] - l.byteCounts[b]
	})
	oldest := l.entries[slices.IndexFunc(l.entries, func(s *setting) bool { return s.owner == largest })]
	l.removeEntries(func(s *setting) bool { return s == oldest })
}

func (l *settingLog) removeEntries(isRemoved func(*setting) bool) {
	l.entries = slices.DeleteFunc(l.entries, func(s *setting) bool {
		if !isRemoved(s) {
			return false
		}
		l.totalBytes -= s.getSize()
		l.byteCounts[s.owner] -= s.getSize()
		if l.byteCounts[s.owner] == 0 {
			delete(l.byteCounts, s.owner)
		}
		return true
	})
}

// removeExpired also removes the entries that every upstream has failed, because their clients know that. It reports
// whether any entry remains.
func (l *settingLog) removeExpired() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.removeEntries(func(s *setting) bool {
		return now.After(s.expiresAt) || (!s.isAccepted && len(s.attemptCounts) == 0)
	})
	l.hasWorker = len(l.entries) > 0
	return l.hasWorker
}

// recordAttempt ends an attempt. generation is the client's disconnect count before it.
func (l *settingLog) recordAttempt(
	s *setting, client *beaconhttp.Client, generation uint64, result *attempt, isSettled bool,
) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isSettled && !slices.Contains(s.overriddenClients, client) {
		s.generations[client] = generation
	} else {
		delete(s.generations, client)
	}
	s.attemptCounts[client]--
	if s.attemptCounts[client] == 0 {
		delete(s.attemptCounts, client)
		s.overriddenClients = slices.DeleteFunc(s.overriddenClients, func(c *beaconhttp.Client) bool { return c == client })
	}
	// A failed attempt can have had its effect too. If s is accepted, its replay will reset the later entries.
	if result.isSuccess() || (!s.isAccepted && !result.isFinal()) {
		l.resetLaterEntries(s, client)
	}
	s.isAccepted = s.isAccepted || result.isSuccess()
}

// resetLaterEntries marks as missing each entry that s can have overridden at client. That includes one in progress,
// because the order of the responses need not be that of the effects.
func (l *settingLog) resetLaterEntries(s *setting, client *beaconhttp.Client) {
	for _, later := range slices.Backward(l.entries) {
		if later.sequence <= s.sequence || s.targets.isEmpty() {
			break
		}
		if !s.canOverride(later) {
			continue
		}
		delete(later.generations, client)
		if later.attemptCounts[client] > 0 && !slices.Contains(later.overriddenClients, client) {
			later.overriddenClients = append(later.overriddenClients, client)
		}
	}
}

// startReplay counts an attempt for the first selected entry after sequence, and returns it, or nil.
func (l *settingLog) startReplay(
	client *beaconhttp.Client, resource string, sequence uint64, isSelected settingFilter,
) *setting {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	firstIndex := sort.Search(len(l.entries), func(index int) bool { return l.entries[index].sequence > sequence })
	for _, s := range l.entries[firstIndex:] {
		if s.resource == resource && isSelected(s, client) {
			s.attemptCounts[client]++
			return s
		}
	}
	return nil
}

// listMissingResources returns the resources of which the upstream lacks a setting.
func (l *settingLog) listMissingResources(client *beaconhttp.Client) (resources []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, s := range l.entries {
		if !slices.Contains(resources, s.resource) && isMissing(s, client) {
			resources = append(resources, s.resource)
		}
	}
	return resources
}

func (l *settingLog) lacksFeeRecipient(client *beaconhttp.Client) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.entries, func(s *setting) bool {
		return slices.Contains(feeResources, s.resource) && isMissing(s, client)
	})
}

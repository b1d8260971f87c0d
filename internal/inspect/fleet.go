package inspect

import (
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// listedValidator is the part of a duty.ValidatorStatus that a report needs, in a quarter of its memory.
type listedValidator struct {
	cluster            string
	index              duty.ValidatorIndex
	hasIndex, isFenced bool
	isKnown, isActive  bool
}

func newListedValidator(status *duty.ValidatorStatus) listedValidator {
	listed := listedValidator{
		cluster: status.Cluster, hasIndex: status.Index != nil, isFenced: status.Fenced,
		isKnown: status.State != duty.ValidatorUnknown, isActive: status.State == duty.ValidatorActive,
	}
	if listed.hasIndex {
		listed.index = *status.Index
	}
	return listed
}

// fleetValidator joins the operators' entries of one validator index.
type fleetValidator struct {
	index duty.ValidatorIndex
	// listers have it in their list. Of those that know it, fencedHolders have fenced it, and holders have not.
	listers, holders, fencedHolders *operatorSet
	// cluster is the one in which the last operator lists it.
	cluster *fleetCluster
	// isSyncMember is true after a recent sync message. A validator keeps that duty after its exit.
	isSyncMember bool
}

type fleetCluster struct {
	id string
	// rank is its index in fleet.clusters.
	rank int32
	// members list one of its validators, also under another cluster ID.
	members *operatorSet
	// holderSets has the distinct holders of its validators with duties.
	holderSets []*operatorSet
	// hiddenCount is the number of further members that it can have, but that the report cannot see.
	hiddenCount int
}

// pageSize is the number of consecutive validator indices that share one entry of fleet.pages.
const pageSize = 256

// fleet joins the lists of all operators. A hash table of a million indices would miss the cache twice per access, so
// pages maps an index to its position in validators.
type fleet struct {
	nodes []*nodeState
	empty *operatorSet
	// pages holds each position plus 1, or 0.
	pages      map[duty.ValidatorIndex]*[pageSize]int32
	validators []fleetValidator
	// clusters is sorted by ID.
	clusters []*fleetCluster
}

func newFleet(nodes []*nodeState, threshold int) *fleet {
	f := &fleet{nodes: nodes, empty: &operatorSet{}, pages: map[duty.ValidatorIndex]*[pageSize]int32{}}
	for _, node := range nodes {
		f.addList(node)
	}
	f.ignorePerformedAttestations(threshold)
	f.applyEvents()
	clustersByID := map[string]*fleetCluster{}
	for _, node := range nodes {
		f.addClusters(node, clustersByID)
	}
	slices.SortFunc(f.clusters, func(a, b *fleetCluster) int { return strings.Compare(a.id, b.id) })
	for rank, cluster := range f.clusters {
		cluster.rank = int32(rank)
	}
	f.countHiddenOperators(threshold)
	return f
}

// findPosition returns -1 if no operator lists index.
func (f *fleet) findPosition(index duty.ValidatorIndex) int {
	if page := f.pages[index/pageSize]; page != nil {
		return int(page[index%pageSize]) - 1
	}
	return -1
}

func (f *fleet) addValidator(index duty.ValidatorIndex) *fleetValidator {
	page := f.pages[index/pageSize]
	if page == nil {
		page = new([pageSize]int32)
		f.pages[index/pageSize] = page
	}
	if page[index%pageSize] == 0 {
		added := fleetValidator{index: index, listers: f.empty, holders: f.empty, fencedHolders: f.empty}
		f.validators = append(f.validators, added)
		page[index%pageSize] = int32(len(f.validators))
	}
	return &f.validators[page[index%pageSize]-1]
}

func (f *fleet) addList(node *nodeState) {
	f.validators = slices.Grow(f.validators, max(len(node.validators)-len(f.validators), 0))
	for _, listed := range node.validators {
		if !listed.hasIndex {
			continue
		}
		validator, holder := f.addValidator(listed.index), member{node, node.signers.getTypes(listed.cluster)}
		validator.listers = validator.listers.addNode(node)
		if listed.isKnown && listed.isFenced {
			validator.fencedHolders = validator.fencedHolders.addMember(holder)
		} else if listed.isKnown {
			validator.holders = validator.holders.addMember(holder)
		}
	}
}

// ignorePerformedAttestations counts every holder of a validator whose attestation threshold operators have fired before
// a reorg moved it. The cluster must not attest again, so no operator's loss can cost that duty.
func (f *fleet) ignorePerformedAttestations(threshold int) {
	for position := range f.validators {
		validator, firedCount := &f.validators[position], 0
		for _, holder := range validator.fencedHolders.members {
			// A node without a fence marks only moved attestations. A gateway does not say whether it has a fence.
			if !holder.node.Fenced && len(holder.node.status.Replicas) == 0 {
				firedCount++
			}
		}
		if firedCount < threshold {
			continue
		}
		for _, holder := range validator.fencedHolders.members {
			validator.holders = validator.holders.addMember(holder)
		}
	}
}

// applyEvents sets isSyncMember, and decides the holders of each validator that all have fenced. If none has attested
// for it, it is new to the cluster, and has no attestation that the loss of an operator could cost. Its other duties
// fire before its fence ends. The same holds for one that has already attested in the current epoch.
func (f *fleet) applyEvents() {
	isFencedByAll := func(v fleetValidator) bool { return v.holders == f.empty && v.fencedHolders != f.empty }
	hasFencedValidator := slices.ContainsFunc(f.validators, isFencedByAll)
	hasAttested := map[duty.ValidatorIndex]bool{} // The value is true for the current epoch.
	for _, node := range f.nodes {
		for index := range node.events {
			switch event := &node.events[index]; {
			case event.Type == duty.SyncMessage:
				f.visitValidators(event, func(v *fleetValidator) { v.isSyncMember = true })
			case hasFencedValidator && event.Type == duty.Attester && hasFired(event):
				f.visitValidators(event, func(v *fleetValidator) {
					if isFencedByAll(*v) {
						hasAttested[v.index] = hasAttested[v.index] || event.Epoch >= node.status.Epoch
					}
				})
			}
		}
	}
	for position, validator := range f.validators {
		if !isFencedByAll(validator) {
			continue
		}
		if isInCurrentEpoch, isKnown := hasAttested[validator.index]; isInCurrentEpoch || !isKnown {
			f.validators[position].holders = validator.fencedHolders
		}
	}
}

// hasFired is also true for a replayed firing, which is delivered as expired.
func hasFired(event *duty.Event) bool {
	return event.Status == duty.Fired || event.Status == duty.Expired
}

func (f *fleet) visitValidators(event *duty.Event, visit func(*fleetValidator)) {
	for _, index := range event.Validators {
		if position := f.findPosition(index); position >= 0 {
			visit(&f.validators[position])
		}
	}
}

func (f *fleet) addClusters(node *nodeState, clustersByID map[string]*fleetCluster) {
	var cluster *fleetCluster
	for _, listed := range node.validators {
		validator := &fleetValidator{listers: f.empty.addNode(node)}
		if listed.hasIndex {
			validator = &f.validators[f.findPosition(listed.index)]
		}
		// Operators usually agree on the ID, and a cluster's validators are usually adjacent. Both save the lookup.
		if validator.cluster != nil {
			cluster = validator.cluster
		}
		if cluster == nil || cluster.id != listed.cluster {
			cluster = f.addCluster(listed.cluster, validator.listers, clustersByID)
		}
		validator.cluster = cluster
		if cluster.members != validator.listers {
			for _, lister := range validator.listers.members {
				cluster.members = cluster.members.addMember(lister)
			}
		}
		hasDuties := listed.hasIndex && (listed.isActive || validator.isSyncMember)
		if hasDuties && !slices.Contains(cluster.holderSets, validator.holders) {
			cluster.holderSets = append(cluster.holderSets, validator.holders)
		}
	}
}

func (f *fleet) addCluster(id string, members *operatorSet, clustersByID map[string]*fleetCluster) *fleetCluster {
	cluster := clustersByID[id]
	if cluster == nil {
		cluster = &fleetCluster{id: id, members: members}
		clustersByID[id] = cluster
		f.clusters = append(f.clusters, cluster)
	}
	return cluster
}

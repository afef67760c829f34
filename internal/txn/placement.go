package txn

import (
	"slices"

	"github.com/forestamp/forestamp/internal/topology"
)

// getHomeUse returns the key or scan whose partition stores the result.
func (p *Plan) getHomeUse() *KeyUse {
	if p.isHomeScan {
		return &p.Scans[0]
	}
	return &p.Keys[0]
}

// getGroups returns the groups of use under placement. Those of a system row never change.
func (p *Plan) getGroups(use *KeyUse, placement *topology.Placement) topology.ShardGroups {
	if topology.IsSystemKey(use.Key) {
		if group, _, ok := topology.ParseSystemKey(use.Key); ok {
			return topology.ShardGroups{Owner: int16(group), Mirror: topology.NoGroup}
		}
	}
	return placement.GetGroups(use.Partition)
}

// GetHomeGroup returns the home group that SetPlacement gives the plan.
func (p *Plan) GetHomeGroup(placement *topology.Placement) int {
	if p.Transfer != nil {
		return p.Groups[0]
	}
	return int(p.getGroups(p.getHomeUse(), placement).Owner)
}

// HasPlacement reports whether SetPlacement is known to change nothing.
func (p *Plan) HasPlacement(placement *topology.Placement) bool {
	differs := func(use KeyUse) bool {
		return p.getGroups(&use, placement) != topology.ShardGroups{Owner: int16(p.Groups[use.Participant]), Mirror: topology.NoGroup}
	}
	return p.Transfer != nil || len(p.mirroredPartitions) == 0 && !slices.ContainsFunc(p.Keys, differs) && !slices.ContainsFunc(p.Scans, differs)
}

// SetPlacement chooses the participants of the plan's next attempts. Their results decode like those of the earlier ones.
func (p *Plan) SetPlacement(placement *topology.Placement) {
	if p.HasPlacement(placement) {
		return
	}
	p.Groups, p.mirroredPartitions, p.mirroredKeys = append(p.Groups[:0], p.GetHomeGroup(placement)), nil, nil
	for _, uses := range [...][]KeyUse{p.Keys, p.Scans} {
		for i := range uses {
			groups := p.getGroups(&uses[i], placement)
			if uses[i].Participant = p.addGroup(int(groups.Owner)); groups.Mirror == topology.NoGroup {
				continue
			}
			if added := (MirroredPartition{uses[i].Partition, uses[i].Participant, p.addGroup(int(groups.Mirror))}); !slices.Contains(p.mirroredPartitions, added) {
				p.mirroredPartitions = append(p.mirroredPartitions, added)
			}
		}
	}
	if p.setMoveNeeds(); len(p.mirroredPartitions) > 0 && !p.ReadOnly {
		p.addMirroredKeys(placement)
	}
}

// addGroup returns the index of group in Groups.
func (p *Plan) addGroup(group int) uint16 {
	participant := slices.Index(p.Groups, group)
	if participant < 0 {
		participant, p.Groups = len(p.Groups), append(p.Groups, group)
	}
	return uint16(participant)
}

// addMirroredKeys lists the keys that the operations may write, and the stored result, as far as their shards have a mirror.
func (p *Plan) addMirroredKeys(placement *topology.Placement) {
	addKey := func(use *KeyUse, source int) {
		if mirror := p.getGroups(use, placement).Mirror; mirror != topology.NoGroup {
			p.mirroredKeys = append(p.mirroredKeys, mirroredKey{source, p.addGroup(int(mirror))})
		}
	}
	isWritten, indexes := make([]bool, len(p.Keys)), p.keyIndexes[len(p.Conditions):]
	for i := range p.Operations {
		kind := p.Operations[i].Kind
		if kind == Move {
			isWritten[indexes[0]], indexes = true, indexes[1:]
		}
		if kind != Get && !kind.IsRange() { // A mirror gets the keys of a DeletePrefix from the report.
			isWritten[indexes[0]] = true
		}
		indexes = indexes[1:]
	}
	for index := range p.Keys {
		if isWritten[index] {
			addKey(&p.Keys[index], index)
		}
	}
	if !p.IsLookup {
		addKey(p.getHomeUse(), resultSource)
	}
}

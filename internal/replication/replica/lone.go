package replica

import "github.com/shardlight/shardlight/internal/model/shardmap"

// A shard's only member has no peer to prove itself from, and an old disk would pass for the
// right one. But such a shard saves nothing. So any disk that was proven once the shard had come
// down to it still holds everything, and its record says so.
//
// That disk may itself be an old one, from before the shard grew again. So such a
// proof holds only for as long as the shard has had no other member.

// wasLeftAlone reports whether the record shows that the replica, as the only member, holds everything.
func (r *Replica) wasLeftAlone() bool {
	return r.alone != 0 && r.alone == r.config.Lone && !r.lost && r.config.IsMember(r.self)
}

// followLone is for a replica that is moving to a later epoch.
func (r *Replica) followLone(s shardmap.Shard) {
	if r.provenAlone && s.Lone != r.config.Lone {
		r.proven = false
	}
	if r.proven {
		r.alone = s.Lone
	}
}

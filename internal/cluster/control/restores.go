package control

import (
	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// lockRestores runs before a restore changes anything. Unless confirmed, it only says whether the lock could be had.
func lockRestores(_ *controller, d *draft, request api.AdminRequest) (string, error) {
	lock, err := d.read().LockRestores(backupsOf(request), request.Force)
	if err == nil && request.Confirm && len(lock) > 0 {
		d.edit().Restoring = lock
	}
	return "The restore may go ahead.", err
}

// unlockRestores runs once a restore has saved every batch.
func unlockRestores(_ *controller, d *draft, request api.AdminRequest) (string, error) {
	if len(d.read().Restoring) > 0 {
		d.edit().Restoring = d.read().UnlockRestores(backupsOf(request))
	}
	return "The restore has finished.", nil
}

func backupsOf(request api.AdminRequest) (backups []shardmap.Backup) {
	for _, b := range request.Backups {
		backups = append(backups, shardmap.Backup{Cluster: b.Cluster, Started: b.Started.UnixNano()})
	}
	return backups
}

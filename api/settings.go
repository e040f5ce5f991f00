package api

// Settings is the reply of GET /api/v1/admin/settings.
type Settings struct {
	// File is the settings as YAML, which admin/apply takes.
	File string `json:"file"`
	// Warning says why later settings may exist, if they may.
	Warning string `json:"warning,omitempty"`
}

// ApplyReply is the reply of POST /api/v1/admin/apply.
type ApplyReply struct {
	Changes []SettingChange `json:"changes"`
	// Deletes says, in words, which lines the changes delete.
	Deletes []string `json:"deletes,omitempty"`
	// Hides says, in words, which tokens, groups, roles and alerts stop seeing which lines.
	Hides []string `json:"hides,omitempty"`
	// Notes say, in words, what becomes of the alert rules that teams have made in the page, and of senders beside a missing shard.
	Notes []string `json:"notes,omitempty"`
	// Warning, in a preview, says why the changes may delete more than Deletes says. Otherwise it says that the archive lacks them.
	Warning string `json:"warning,omitempty"`
	// Applied is false if the request had no Confirm, and so changed nothing.
	Applied bool `json:"applied"`
}

// SettingChange is one setting that a file adds, changes or removes.
type SettingChange struct {
	// Setting is a section and a name, such as "datasets.default".
	Setting string `json:"setting"`
	// Before and After are each one line of YAML. Before is empty for a new setting, and After for one that is removed.
	Before string `json:"before,omitempty"`
	After  string `json:"after,omitempty"`
}

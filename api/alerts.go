package api

import "time"

// AlertState is that of a rule, or of one of its alerts.
type AlertState string

const (
	// AlertNew is a rule that has yet to run.
	AlertNew AlertState = "new"
	// AlertInactive is a rule with no row.
	AlertInactive AlertState = "inactive"
	// AlertPending is a row that has not yet lasted long enough, or a rule with only such rows.
	AlertPending AlertState = "pending"
	// AlertFiring is a row that has, or a rule with one.
	AlertFiring AlertState = "firing"
	// AlertResolved is a row that fired, and has gone.
	AlertResolved AlertState = "resolved"
	// AlertFailing is a rule with no firing row that has raised its own alert, since it cannot be evaluated.
	AlertFailing AlertState = "failing"
)

// Alert is one row of a rule.
type Alert struct {
	State AlertState `json:"state"`
	// Labels name the rule and the row's group. Values has the row's other columns, when it was last seen.
	Labels map[string]string `json:"labels"`
	Values map[string]string `json:"values,omitempty"`
	// Since is when the row appeared.
	Since    time.Time `json:"since"`
	Fired    time.Time `json:"fired,omitzero"`
	Resolved time.Time `json:"resolved,omitzero"`
	// Link shows the row's lines. It is relative to the web page.
	Link string `json:"link"`
}

// AlertRule is a query that the cluster runs again and again. It fires an alert for each row. The durations are as ParseDuration reads them.
type AlertRule struct {
	Name  string `json:"name"`
	Query string `json:"query"`
	// Over is the range of each run, Every the time between runs, and For how long a row must last before it fires.
	Over  string `json:"over"`
	Every string `json:"every"`
	For   string `json:"for"`
	// Role owns the rule, which reads that role's datasets.
	Role string `json:"role"`
	// Cluster is as in a search, such as "eu,us".
	Cluster string `json:"cluster,omitempty"`
	// Labels and Annotations are added to each of the rule's notices.
	Labels      map[string]string `json:"labels,omitempty"`
	Annotations map[string]string `json:"annotations,omitempty"`
	// Version changes with the rule. A request to replace or remove it that gives an older one is refused.
	Version string `json:"version"`
	// InFile says that the rule is in the settings file, and can be changed only there.
	InFile bool       `json:"in_file"`
	State  AlertState `json:"state"`
	Alerts []Alert    `json:"alerts"`
	// Evaluated is the end of the last range that had a complete answer, and Gateway is where the rule runs.
	Evaluated time.Time `json:"evaluated,omitzero"`
	Gateway   string    `json:"gateway,omitempty"`
	// Error says why the last run failed, and NotifyError why a notice is still to be delivered.
	Error       string `json:"error,omitempty"`
	NotifyError string `json:"notify_error,omitempty"`
	Hints       []Hint `json:"hints,omitempty"`
}

// Alerts is the reply of GET /api/v1/alerts.
type Alerts struct {
	Rules []AlertRule `json:"rules"`
	// Roles are those for which the caller may make rules.
	Roles []string `json:"roles"`
	// Reads has the datasets that the rules of each of those roles read.
	Reads    map[string][]string `json:"reads"`
	Warnings []string            `json:"warnings,omitempty"`
}

// AlertPreview is the reply of POST /api/v1/alerts/preview: when a rule would have fired.
type AlertPreview struct {
	Alerts []Alert `json:"alerts"`
	// The rule was run at each Step from From to To.
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	Step string    `json:"step"`
	// Warnings say how the preview falls short of what was asked.
	Warnings []string `json:"warnings,omitempty"`
	Hints    []Hint   `json:"hints,omitempty"`
}

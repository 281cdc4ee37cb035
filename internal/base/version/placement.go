package version

// LeaderZones is the setting that keeps leaders in some zones. An earlier catalog replica would ignore its update.
const LeaderZones = Feature(Cluster4)

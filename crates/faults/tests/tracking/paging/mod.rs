//! Which faults page: in scenes, and in random histories against a model.

mod alerts;
mod backlog;
mod cases;
mod claims;
mod denies;
mod excuses;
mod flaps;
mod grouping;
mod leader;
mod links;
mod loops;
mod many;
mod model;
mod networks;
mod outages;
mod overlaps;
mod restores;
mod resyncs;
mod retirements;
mod stops;
mod sweeps;
mod unheard;
mod unmodelled;
mod unswept;
mod upgrades;
mod world;

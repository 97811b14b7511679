//! The ledger against a plain model, under restarts, damage, failed writes and bad entries.

mod compare;
mod damage;
mod decoders;
mod generate;
mod histories;
mod node;
mod plain;
mod retention;
mod searches;
mod shelves;

//! Runs the kept cases as the tests do. `plant.py` builds it and runs it.
//!
//! `catch FILE...` prints a line for each case: its file, and then `wrong`, or the guards that mattered in it.
//! It stops at the first that is wrong.

use hopcheck_compare::{Case, compare, compare_on_a_low_budget, compare_thoroughly};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn is_right(case: &Case) -> bool {
    compare(case).is_ok()
        && (case.network.switch_slots() > 32
            || compare_thoroughly(case, None).is_ok()
                && (0..11).all(|seed| compare_on_a_low_budget(case, seed).is_ok()))
}

fn main() {
    for file in std::env::args().skip(1) {
        if !is_right(&std::fs::read_to_string(&file).unwrap().parse().unwrap()) {
            return println!("{file} wrong");
        }
        let turned = std::mem::take(&mut *hopcheck_tables::TURNED.lock().unwrap());
        println!("{file} {}", Vec::from_iter(turned.iter().map(u32::to_string)).join(" "));
    }
}

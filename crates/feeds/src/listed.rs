//! A device's rules as it lists them, whatever the lowering makes of them.

use crate::device::Device;
use crate::policy::ChainRule;

/// Tells whether the rules have changed. The filters don't, since they leave out a rule that is idle.
#[derive(Default, PartialEq)]
pub struct ListedRules(Vec<Vec<ChainRule>>);

impl Device {
    pub fn listed_rules(&self) -> ListedRules {
        ListedRules(self.policy.chains.clone())
    }
}

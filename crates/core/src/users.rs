//! The layers whose route has an action, in address order. A step's suspects ask about the same few.

use foldhash::HashMap;
use hopcheck_model::SwitchId;
use hopcheck_tables::{ActionId, Dest, LayerId, Tables};

#[derive(Default)]
pub(crate) struct Users(HashMap<(SwitchId, ActionId), Vec<(Dest, LayerId)>>);

impl Users {
    /// This must be called whenever the tables may have changed.
    pub fn forget(&mut self) {
        if !self.0.is_empty() {
            self.0 = HashMap::default();
        }
    }

    pub fn knows(&self, switch: SwitchId, action: ActionId) -> bool {
        self.0.contains_key(&(switch, action))
    }

    /// Those strictly inside a prefix.
    pub fn inside(
        &mut self,
        tables: &Tables,
        (switch, action): (SwitchId, ActionId),
        dest: Dest,
    ) -> impl Iterator<Item = LayerId> {
        let all = self.0.entry((switch, action)).or_insert_with(|| {
            let layers = tables.layers_with(switch, action);
            let mut all: Vec<_> = layers.map(|id| (tables.layers[id].dest, id)).collect();
            all.sort_unstable();
            all
        });
        let later = &all[all.partition_point(|it| it.0 <= dest)..];
        later.iter().take_while(move |it| dest.contains(it.0)).map(|it| it.1)
    }
}
